#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model count: how often each feature appears.
const ModelKind& CountingKind();

}  // namespace nightjar
