// A job's status, for people.
#pragma once

#include <string>
#include <vector>

#include "core/protocol/status.pb.h"

namespace nightjar {

std::string StateName(pb::JobStatus::State state);
// The same, but a job that has ended for a resize is "resized", and not "failed".
std::string StateName(const pb::JobStatus& status);
std::string RoleName(const pb::ProcessId& process);
std::string CauseName(int cause);

// The replaced attempts and the lost masters, oldest first.
std::vector<pb::Replacement> ReplacedAndLost(const pb::JobStatus& status);
// One line, without its end.
std::string DescribeReplacement(const pb::Replacement& old);

// Over about the last tenth of the rows, since the mean over all of them hides how it goes now.
double RecentLoss(const pb::JobStatus& status);

// Each counted once, however many epochs have skipped it.
uint64_t DamagedLines(const pb::JobStatus& status);
// The newest save point. Null if there is none, or if the job's success has removed its files.
const pb::SavePoint* UsableSavePoint(const pb::JobStatus& status);
// The age of that save point, or of the job if it has none.
double UnsavedSeconds(const pb::JobStatus& status);

// One line: progress, rows/s, loss, time left, and why the job is stalled if it is.
std::string ProgressLine(const pb::JobStatus& status);
// Several lines. `page_url` may be empty.
std::string StatusText(const pb::JobStatus& status, const std::string& page_url);

// Such as "12.3M".
std::string Abbreviate(double count);

}  // namespace nightjar
