// What the core is told of a job.
#pragma once

#include <algorithm>

#include "job/job.pb.h"

namespace nightjar {

// For a new job's JobSpec.bytes_of_step_row.
constexpr uint32_t kBytesOfStepRow = 520;

pb::JobShape ShapeOf(const pb::JobSpec& job);

// The most rows that a built-in trainer's read may fail to reflect.
inline uint64_t RowsInFlight(const pb::JobSpec& job) {
  if (job.rows_in_flight() > 0) return job.rows_in_flight();
  return job.window_rows() * (job.staleness() + uint64_t{1});
}

// Whether a built-in trainer pulls each span while it trades the one before.
inline bool ReadsAhead(const pb::JobSpec& job) {
  return job.standing_turns() && job.span_steps() > 1;
}

// The steps or spans that a built-in trainer holds at once.
inline uint32_t LotsOfWorker(const pb::JobSpec& job) { return ReadsAhead(job) ? 3 : 2; }

// The embedding table that restarts in each epoch, or null.
inline const pb::MatrixSpec* RestartingMatrix(const pb::JobSpec& job) {
  const auto found = std::ranges::find_if(job.matrices(), &pb::MatrixSpec::restarts_each_epoch);
  return found == job.matrices().end() ? nullptr : &*found;
}

}  // namespace nightjar
