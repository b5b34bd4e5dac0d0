// Chooses the rows of tonight's that workers score with the model that a job starts from.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

// For a warm start of a network, whose day levels follow from those scores: see
// learn/models/deep/deep_level.h, and FitParent in learn/train/baseline.h.
// `sample` has the parent's model. Call it after PlanInput, whose restart points workers can read.
absl::Status PlanParentSample(const InputSurvey& input, pb::Baseline& sample);

}  // namespace nightjar
