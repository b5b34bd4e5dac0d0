// For tests that need the whole description of one of the core's test jobs.
#pragma once

#include "job/shape.h"

namespace nightjar {

inline pb::JobSpec WholeJob(const pb::JobShape& shape) {
  pb::JobSpec job;
  job.set_id(shape.id());
  job.set_workers(shape.workers());
  job.set_servers(shape.servers());
  job.set_staleness(shape.staleness());
  job.set_report_interval_ms(shape.report_interval_ms());
  *job.mutable_matrices() = shape.matrices();
  if (shape.custom_worker()) job.set_model(pb::JobSpec::CUSTOM);
  return job;
}

}  // namespace nightjar
