// How many tasks a job has. An elastic one has from LeastWorkers to `workers` at once, as its
// machines allow, and numbers a new task for each that it adds. See journal/elastic-jobs.md.
#pragma once

#include <cstdint>

#include "core/protocol/shard.pb.h"

namespace nightjar {

// Over a job's whole life. Each stays in the master's state, which is one value in the store.
constexpr uint32_t kMostTasks = 15'000;

// These take a JobShape, or the whole description that it comes from.
template <typename Job>
bool IsElastic(const Job& job) {
  return job.least_workers() != 0;
}

// Also how many tasks the job begins with.
template <typename Job>
uint32_t LeastWorkers(const Job& job) {
  return IsElastic(job) ? job.least_workers() : job.workers();
}

inline bool MayHaveTask(const pb::JobShape& job, uint64_t task) {
  return task < (IsElastic(job) ? kMostTasks : job.workers());
}

// Whether the job can have numbered this many.
inline bool MayHaveTasks(const pb::JobShape& job, uint64_t count) {
  return count == LeastWorkers(job) || (count > LeastWorkers(job) && MayHaveTask(job, count - 1));
}

// JOINED comes last, but is 0 so that the tasks of older jobs have it.
inline bool IsBefore(pb::JoinStage a, pb::JoinStage b) {
  return a != pb::JOINED && (b == pb::JOINED || a < b);
}

}  // namespace nightjar
