// Samples the labels of a job that lists its outputs: see job/outputs.h.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

// Gives each output its known share, and a scale unless it has one. Refuses, in words for the user,
// labels that do not suit their loss or their scale, and a first night's amounts that look like
// placeholders.
absl::Status MeasureOutputs(InputSurvey& train, bool accepts_placeholders);

// Refuses held-out files that lack one of the labels.
absl::Status CheckHasLabels(const InputSurvey& eval);

}  // namespace nightjar
