#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model lr. It takes one epoch, because a second overfits rare features.
const ModelKind& LogisticKind();

// Chooses the scales of libsvm values, for any model of clicks.
absl::Status ScaleValues(const ModelRequest& request, pb::InputSpec& input);

}  // namespace nightjar
