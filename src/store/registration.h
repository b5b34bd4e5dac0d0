// How an agent makes itself known to a cluster.
#pragma once

#include "store/job_store.h"
#include "store/state_folder.h"

namespace nightjar {

// Blocks. Call it at the start, and again every kAgentRenewal.
//
// The first time in a folder, it also adopts a job that a release without signatures left in the
// store. Anyone could forge such records, so the folder must hold a server of that job.
absl::Status RegisterAgent(const JobStore& store, const StateFolder& folder, pb::AgentRecord agent);

}  // namespace nightjar
