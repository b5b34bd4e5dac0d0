#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model mf.
const ModelKind& FactorizationKind();

}  // namespace nightjar
