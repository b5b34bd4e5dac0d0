#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model fm.
const ModelKind& MachineKind();

}  // namespace nightjar
