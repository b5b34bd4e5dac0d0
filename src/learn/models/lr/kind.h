#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model lr. It takes one epoch, because a second overfits rare features.
const ModelKind& LogisticKind();

}  // namespace nightjar
