// The machines that a job may use, and whether it fits on them.
#pragma once

#include <vector>

#include "cli/submit/defaults.h"
#include "cli/submit/option_table.h"
#include "cluster/store/job_store.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

// A local cluster is one machine with `whole_cluster` set.
using Offer = std::vector<pb::AgentReport>;

pb::AgentReport OfferOfLocalCluster(const StateFolder& folder);

// Agents may still be starting, so this waits a while for enough of them, and says so on stderr.
// It gives up as soon as `still_wanted` fails. The offer includes what AddSpentDisk adds.
absl::StatusOr<Offer> AwaitAgents(const JobStore& store, const JobRequest& request,
                                  const std::function<absl::Status()>& still_wanted);

// Fails, and changes nothing, unless the secret is the cluster's: that of its current job, or else
// that of most of its agents. Then clears away a current job that was written without it.
absl::Status CheckMaySubmit(const JobStore& store, const JobRequest& request);

// Fails if the job brings code, and the cluster's agents are there but none would run it.
absl::Status CheckCodeIsAllowed(const JobStore& store, const JobRequest& request);

// Tells idle agents how much memory a server will need, if that is large and known before planning.
void GiveNotice(const JobStore& store, const JobOptions& options);

// Counts as free the disk of the replicas that a new job for this request would make spent.
void AddSpentDisk(const pb::CurrentJob& current, const JobRequest& request, Offer& offer);

Capacity CapacityOf(const Offer& offer);

// Whether there are machines enough to give each replica a server of its own.
bool CanSpreadReplicas(const pb::JobSpec& job, const Offer& offer);
// False where small rings would leave a shard wholly in one domain, and one ring might not.
bool CanUseSmallRings(const pb::JobSpec& job, const Offer& offer);
// The usual length of a log between snapshots, or less if some machine's disk could not hold that.
uint64_t DefaultSnapshotLogBytes(const pb::JobSpec& job, const Offer& offer);

// Refuses a job whose replicas cannot fit in the servers' memory or on their disks. Sparse matrices
// count by their expected rows.
absl::Status CheckFits(const pb::JobSpec& job, const Offer& offer);

}  // namespace nightjar
