// Where a job's time has gone, for the status and the report.
#pragma once

#include <nlohmann/json.hpp>

#include "core/protocol/status.pb.h"

namespace nightjar {

// The seconds of each phase that has begun by `now`, which counts from the job's submission.
// If the job `continues` another, that is the submission of the chain's first job.
nlohmann::ordered_json PhasesJson(const pb::JobStatus& status, double now, bool continues);

// For workers and for servers, the seconds of each activity, summed over their processes.
nlohmann::ordered_json TimeSpentJson(const pb::JobStatus& status);

// For each stage of a step, how often it was timed, and its usual and worst seconds.
nlohmann::ordered_json StageTimesJson(const pb::JobStatus& status);

}  // namespace nightjar
