// The errors by which the gate's refusals reach the user.
#pragma once

#include <optional>

#include "registry/model_io/manifest.h"

namespace nightjar {

// An InvalidArgument.
absl::Status RefusedInput(const std::vector<Refusal>& refusals);
// `version` has refusals, and is kept in `folder`.
absl::Status RefusedModel(const std::string& folder, const Manifest& version);

// The JSON that --json prints for one of those errors. Nothing for any other.
std::optional<std::string> RefusalReport(const absl::Status& status);

}  // namespace nightjar
