// The jobs that started before a cluster's latest one. Some still run or are suspended. The others
// are remembered so that their owners can learn how they ended, and resume them.
#pragma once

#include <utility>

#include "cluster/records/job_records.h"

namespace nightjar {

inline constexpr char kReplacedByFresh[] = "another command replaced it, with --fresh";

// Whether a job with this priority and --out goes before one that has started. It never overtakes
// one for the same --out, which could then no longer publish.
inline bool Outranks(uint32_t priority, const std::string& out, const pb::CurrentJob& started) {
  return priority > started.priority() && out != started.out();
}

// Returns `next` as the record that follows `current`. It ends any other job for the same --out.
pb::CurrentJob PutFirst(pb::CurrentJob current, pb::CurrentJob next);
// Likewise, and forgets the jobs that ended long ago.
pb::CurrentJob Succeed(pb::CurrentJob current, pb::CurrentJob next);

// The record with which an earlier job starts again.
pb::CurrentJob NextRun(pb::CurrentJob job);

// The runs up to this one are left for resuming after suspensions. Once the job has ended, its
// command starts beyond them, so a cancellation can bar them all from publishing.
uint32_t LastRunWithoutCommand(const pb::CurrentJob& job);

// Clears what the job's masters and agents have noted about its last run.
void ForgetMasters(pb::CurrentJob& job);
// Ends the master's claim, so that the job's agents elect another at once.
void ReleaseMaster(pb::CurrentJob& job);
// Takes a running job's agents and master away.
void Suspend(pb::CurrentJob& job);

// The record of the current job or of an earlier one. Null if the cluster has forgotten that job.
const pb::CurrentJob* FindJobRecord(const pb::CurrentJob& current, const std::string& job);
inline pb::CurrentJob* FindJobRecord(pb::CurrentJob& current, const std::string& job) {
  return const_cast<pb::CurrentJob*>(FindJobRecord(std::as_const(current), job));
}

// The latest job for this --out, or null.
const pb::CurrentJob* FindJobFor(const pb::CurrentJob& current, const std::string& out);

// Marks the replicas of an ended job for deletion. False if there is no such job.
bool DiscardCopies(pb::CurrentJob& current, const std::string& job);

// No job that has run has a higher id. One that has may be on its way to becoming current.
inline const std::string& NewestJob(const pb::CurrentJob& current) {
  return std::max(current.job(), current.newest_job());
}

}  // namespace nightjar
