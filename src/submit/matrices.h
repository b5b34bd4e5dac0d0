// Each model's matrices and their learning settings.
#pragma once

#include "submit/defaults.h"

namespace nightjar {

// The last part of CompleteJob: the job has its model, input and shape.
absl::Status ChooseMatrices(const JobOptions& options, const InputSurvey& input,
                            const Capacity& capacity, const pb::JobSpec* previous,
                            pb::JobSpec& job);

}  // namespace nightjar
