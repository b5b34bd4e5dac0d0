#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model fm.
const ModelKind& MachineKind();

// Scales the settings of the factors and the pairs' weights for JobSpec.factor_beta_share. Settings
// that were inherited take the job's share over its parent's.
void ApplyBetaShare(float share, pb::JobSpec& job);

}  // namespace nightjar
