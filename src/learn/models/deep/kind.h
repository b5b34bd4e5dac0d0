#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model deep.
const ModelKind& DeepKind();

}  // namespace nightjar
