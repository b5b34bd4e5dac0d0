// What a warm start learns with.
#pragma once

#include "model_io/manifest.h"
#include "submit/options.h"

namespace nightjar {

// Gives the job its parent's learning rate and penalties, except those that the user has named.
void KeepLearningSettings(const JobOptions& options, const Manifest& parent, pb::JobSpec& job);

}  // namespace nightjar
