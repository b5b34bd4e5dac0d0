// The limits that --max-loss and --no-worse put on the held-out loss.
#pragma once

#include "model_io/manifest.h"

namespace nightjar {

// `previous` is the model that the job's would replace, or null.
std::optional<Refusal> CheckLoss(const pb::JobSpec& job, const Report& report,
                                 const Manifest* previous);

}  // namespace nightjar
