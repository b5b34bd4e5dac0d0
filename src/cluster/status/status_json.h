// A job's status, for programs.
#pragma once

#include <string>

#include "cluster/records/records.pb.h"
#include "cluster/status/job_list.h"
#include "core/protocol/status.pb.h"

namespace nightjar {

// What `status --json` prints. `page_url` may be empty.
std::string StatusJson(const pb::JobStatus& status, const std::string& job,
                       const std::string& page_url, const JobList& jobs);

// Every replaced attempt with its cause, as an array.
std::string TimelineJson(const pb::JobStatus& status);

// The same as StatusJson, with the job's settings and history, which the page draws.
std::string PageJson(const pb::JobStatus& status, const pb::JobRecord& job, const JobList& jobs);

}  // namespace nightjar
