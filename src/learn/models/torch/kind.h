#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// A user's PyTorch module. Only its own program can make its batches.
const ModelKind& TorchKind();

// Adds what the module says of its columns to what the user's options say.
absl::Status AddModuleInput(const pb::ModuleSpec& module, pb::InputSpec& input);

// After that: has the column of --event-time read as times, whether the module reads it or not. A
// warm start inherits that option from `previous`.
absl::Status AddEventTime(const pb::ModuleSpec& module, const pb::InputSpec& previous,
                          pb::InputSpec& input);

}  // namespace nightjar
