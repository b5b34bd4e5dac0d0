// The training loss over a job, as the report keeps it.
#pragma once

#include <nlohmann/json.hpp>

#include "core/protocol/status.pb.h"

namespace nightjar {

// Up to 50 points, the last at the job's end. Each has the `rows` trained so far, and the mean
// `loss` of those since the point before. If the job lists its outputs, `outputs` has the loss of
// each.
nlohmann::ordered_json CurveJson(const pb::JobStatus& status);

}  // namespace nightjar
