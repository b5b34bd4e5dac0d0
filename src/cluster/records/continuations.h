// A job that has lost a shard fails, and a *continuation* with a new id takes over. The first job
// and its continuations form a *chain*. They share one JobSpec, whose id is the first job's and
// names the chain's files and version in --out. Everything else goes by each job's own id: the
// master's state, the replicas, the keys of connections, the logs and status.
//
// One swap of the cluster's record ends a job and starts its continuation, so a chain never has two
// jobs that run. spec/continuation.pml shows that it then publishes at most once.
#pragma once

#include "cluster/records/earlier_jobs.h"

namespace nightjar {

// The most continuations that one command gets. Each starts over, so more might never end.
inline constexpr uint32_t kMostContinuations = 3;

// As CurrentJob.give_up_after_ms.
inline constexpr uint32_t kNeverGiveUp = UINT32_MAX;

// Whether the job's master may leave it to a continuation.
bool MayBeContinued(const pb::CurrentJob& job);

// Puts a job with the id `next` in the place of `ended`, whose master holds the claim and has just
// ended it. The id must be above NewestJob. `agents` is how many are left.
void StartContinuation(pb::CurrentJob& current, const std::string& ended, const std::string& next,
                       uint32_t agents);

// The record of the last job in the chain that has this job. Null if the cluster has forgotten it.
const pb::CurrentJob* FindEndOfChain(const pb::CurrentJob& current, const std::string& job);
inline pb::CurrentJob* FindEndOfChain(pb::CurrentJob& current, const std::string& job) {
  return const_cast<pb::CurrentJob*>(FindEndOfChain(std::as_const(current), job));
}

}  // namespace nightjar
