// Some values of --eval can be read in two ways, such as 2.000. A scorer asks the model's weights
// which it has learnt (serving/predict/other_readings.h), but a job has none yet. So the training
// sample answers for tonight's rows, and the parent's weights for the earlier nights.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

// Refuses held-out files whose values the model will have learnt in their other reading. `init` is
// the parent's URL, or empty.
absl::Status CheckHeldOutReadings(const InputSurvey& train, const InputSurvey& eval,
                                  const std::string& init);

}  // namespace nightjar
