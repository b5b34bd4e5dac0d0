// What the core is told of a job.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

pb::JobShape ShapeOf(const pb::JobSpec& job);

// The most rows that a built-in trainer's read may fail to reflect.
inline uint64_t RowsInFlight(const pb::JobSpec& job) {
  if (job.rows_in_flight() > 0) return job.rows_in_flight();
  return job.window_rows() * (job.staleness() + uint64_t{1});
}

}  // namespace nightjar
