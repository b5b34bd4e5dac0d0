#pragma once

#include "models/model_kind.h"

namespace nightjar {

// --model count: how often each feature appears.
const ModelKind& CountingKind();

}  // namespace nightjar
