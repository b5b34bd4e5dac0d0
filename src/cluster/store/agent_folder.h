// What an agent keeps in its folder besides its jobs.
#pragma once

#include "cluster/store/job_store.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

std::string NewAgentName(const std::string& host);
// The name by which jobs know this agent, and the replicas on its disk.
//
// A folder from a machine image brings a name that other machines may have too, and must not be
// taken for one of theirs. So a folder without replicas keeps its name only while it stays at the
// same path, on the same host, in the same boot.
absl::StatusOr<std::string> ChooseAgentName(const StateFolder& folder, const std::string& host);

// Empty if nothing is remembered of the cluster at `store_url`.
pb::KnownCluster RecallCluster(const StateFolder& folder, const std::string& store_url);
// Only a hint, so it is not synced, and a failure is ignored.
void RememberCluster(const StateFolder& folder, const pb::KnownCluster& known);

// Signs a job that a release without signatures left in the store, if the folder holds a server of
// it. Anyone could have written such records, so call it only on the operator's word. Blocks.
absl::Status AdoptUnsignedJob(const JobStore& store, const StateFolder& folder);

// A sign of life, for a scheduler's probes. Call it every kAgentCheckIn.
void NoteAgentHealth(const StateFolder& folder, const absl::Status& ready);
// OK if an agent runs in the folder, and has lately given a sign of life. With `ready`, it must
// also hear from the store or a delegate. Restarting an agent helps only if this fails without
// `ready`.
absl::Status CheckAgentHealth(const StateFolder& folder, bool ready);

}  // namespace nightjar
