// What a warm start learns with.
#pragma once

#include "cli/submit/options.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

// Gives the job its parent's learning rate and penalties, except those that the user has named.
void KeepLearningSettings(const JobOptions& options, const Manifest& parent, pb::JobSpec& job);

}  // namespace nightjar
