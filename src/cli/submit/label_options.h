// From the options --label to a job's outputs: see job/outputs.h.
#pragma once

#include "base/status.h"
#include "job/outputs.h"

namespace nightjar {

// Adds one COL[:given=LABEL][:loss=NAME]. The message follows the option's name.
absl::Status AddLabelOption(const std::string& text, pb::InputSpec& input);

// Refuses outputs that the model or the other options do not allow.
absl::Status CheckOutputs(pb::JobSpec::Model model, const pb::InputSpec& input);

// A warm start keeps its parent's outputs, and takes their scales.
absl::Status InheritOutputs(const pb::InputSpec& previous, pb::InputSpec& input);

}  // namespace nightjar
