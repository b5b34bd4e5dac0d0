#pragma once

#include <string>

#include "cluster/status/job_list.h"
#include "core/protocol/status.pb.h"

namespace nightjar {

// In Prometheus's text format. No label holds a user's text, and no series is for a single task.
std::string PrometheusText(const pb::JobStatus& status, const JobList& jobs);

}  // namespace nightjar
