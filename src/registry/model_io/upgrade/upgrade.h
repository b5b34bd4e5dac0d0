// Converts what releases 0.1.0 and 0.2.0 stored in an unfinished job to today's form.
#pragma once

#include "job/job.pb.h"

namespace nightjar::upgrade {

// Returns the job with the `expected_job` that today's `train` would have given it.
inline pb::JobSpec ConvertJob(pb::JobSpec job) {
  if (!job.has_expected_job() && job.init() == job.out()) job.set_expected_job(job.init_job());
  return job;
}

// Whether such a release began the job. Its workers then tally no rows, and its history does not
// end in a checksum.
inline bool IsOldJob(const pb::JobSpec& job) { return job.inputs().sample_bound() == 0; }

}  // namespace nightjar::upgrade
