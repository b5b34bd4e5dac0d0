#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// A user's own worker. Its job file lists the matrices, and it has no Batch.
const ModelKind& CustomKind();

}  // namespace nightjar
