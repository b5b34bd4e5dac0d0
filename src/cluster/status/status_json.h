// A job's status, for programs.
#pragma once

#include <string>

#include "cluster/records/records.pb.h"
#include "cluster/status/job_list.h"
#include "core/protocol/status.pb.h"

namespace nightjar {

// What `status --json` prints. `continues` and `page_url` may be empty.
std::string StatusJson(const pb::JobStatus& status, const std::string& job,
                       const std::string& continues, const std::string& page_url,
                       const JobList& jobs);

// Every replaced attempt with its cause, as an array.
std::string TimelineJson(const pb::JobStatus& status);

// For the report: each continuation in the job's chain, with its cause.
nlohmann::ordered_json ContinuationsJson(const pb::JobRecord& job);

// The same as StatusJson, with the job's settings and history, which the page draws.
std::string PageJson(const pb::JobStatus& status, const pb::JobRecord& job, const JobList& jobs);

}  // namespace nightjar
