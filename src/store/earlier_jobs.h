// What a cluster remembers of the jobs before its current one, so that their owners can learn how
// they ended, and resume them, after other jobs have had their turns.
#pragma once

#include "protocol/records.pb.h"

namespace nightjar {

// Returns `next` as the record that follows `current`. Ends the job of `current` if need be.
pb::CurrentJob Succeed(pb::CurrentJob current, pb::CurrentJob next);

// The record of the current job or of an earlier one. Null if the cluster has forgotten that job.
const pb::CurrentJob* FindJobRecord(const pb::CurrentJob& current, const std::string& job);

// Whether the agents must keep the job's copies.
inline bool NeedsCopies(const pb::CurrentJob& job) { return !job.succeeded() && !job.discarded(); }

// Marks the copies of an ended job for deletion. False if there is no such job.
bool DiscardCopies(pb::CurrentJob& current, const std::string& job);

// No job that has run has a higher id. One that has may be on its way to becoming current.
inline const std::string& NewestJob(const pb::CurrentJob& current) {
  return std::max(current.job(), current.newest_job());
}

}  // namespace nightjar
