// A job that has lost a shard or is resized ends, and a *continuation* with a new id takes over.
// The first job and its continuations form a *chain*. They share one JobSpec, but for its number of
// servers. Its id is the first job's and names the chain's files and version in --out. Everything
// else goes by each job's own id: the master's state, the replicas, the keys of connections, the
// logs and status.
//
// One swap of the cluster's record ends a job and starts its continuation, so a chain never has two
// jobs that run. spec/continuation.pml shows that it then publishes at most once.
//
// A resized job keeps its replicas as its continuation's *fallback*, until that one opens to its
// workers. If the continuation ends before then, another swap lets the old job go on under its old
// id. spec/fallback.pml shows that this loses no acknowledged step.
#pragma once

#include "cluster/records/earlier_jobs.h"

namespace nightjar {

// The most continuations in a row that start without a new save point. More might never end.
inline constexpr uint32_t kMostContinuations = 3;

// As CurrentJob.give_up_after_ms.
inline constexpr uint32_t kNeverGiveUp = UINT32_MAX;
// As CurrentJob.save_every_ms.
inline constexpr uint32_t kNeverSave = UINT32_MAX;

// Nightjar cannot tell whether a custom worker may do its steps twice, so the user has to say so.
inline bool AllowsContinuations(uint32_t give_up_after_ms, const pb::JobSpec& job) {
  return give_up_after_ms == 0 ? job.model() != pb::JobSpec::CUSTOM
                               : give_up_after_ms != kNeverGiveUp;
}

// Whether the job's master may leave it to a continuation. `advanced` is as in pb::Continuation.
bool MayBeContinued(const pb::CurrentJob& job, bool advanced);

// Puts a job with the id `next` in the place of `ended`, whose master holds the claim and has just
// ended it. The id must be above NewestJob.
void StartContinuation(pb::CurrentJob& current, const std::string& ended, const std::string& next,
                       const pb::Continuation& continuation);

// Lets the fallback of `ended` go on in its place, on the same terms.
void FallBack(pb::CurrentJob& current, const std::string& ended,
              const pb::Continuation& continuation);

// The record of the last job in the chain that has this job. Null if the cluster has forgotten it.
const pb::CurrentJob* FindEndOfChain(const pb::CurrentJob& current, const std::string& job);
inline pb::CurrentJob* FindEndOfChain(pb::CurrentJob& current, const std::string& job) {
  return const_cast<pb::CurrentJob*>(FindEndOfChain(std::as_const(current), job));
}

}  // namespace nightjar
