// A job's status, for people and for scripts.
#pragma once

#include <string>

#include "protocol/status.pb.h"

namespace nightjar {

std::string StateName(pb::JobStatus::State state);

// One line: progress, rows/s, loss, time left, and why the job is stalled if it is.
std::string ProgressLine(const pb::JobStatus& status);
// Several lines.
std::string StatusText(const pb::JobStatus& status);
std::string StatusJson(const pb::JobStatus& status);

// Such as "12.3M".
std::string Abbreviate(double count);

}  // namespace nightjar
