// A list of floats that is hashed as categories teaches nothing, so only the user may ask for that.
#pragma once

#include "cli/submit/options.h"
#include "data/input/plan/survey.h"

namespace nightjar {

// Refuses a column that plainly holds vectors, and that no option gives a type. It only warns if
// the series has hashed that column before. `previous` has no columns on a first night.
absl::Status CheckNoVectorIsHashed(const JobOptions& options, const pb::InputSpec* previous,
                                   const InputSurvey& train);

}  // namespace nightjar
