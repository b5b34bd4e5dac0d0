#pragma once

#include <nlohmann/json.hpp>

#include "registry/model_io/model_folder.h"

namespace nightjar {

// One object for each kept version, the newest first: its state, any damage, and its report.
absl::StatusOr<nlohmann::ordered_json> DescribeVersions(const ModelFolder& folder);

}  // namespace nightjar
