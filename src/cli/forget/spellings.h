// The list of values to forget seldom comes from the program that wrote the logs. So it may spell
// them otherwise, and it cannot hold a binary id at all.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "job/schema.pb.h"

namespace nightjar {

// The values, and the texts that a column with any of these encodings had for them.
// InvalidArgument if the values are spelt unlike the column, and nothing tells how it spelt them.
absl::StatusOr<std::vector<std::string>> SpellAsInLogs(
    const std::vector<std::string>& values, std::span<const pb::ColumnEncoding> encodings);

}  // namespace nightjar
