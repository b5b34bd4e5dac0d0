// Chooses the rows of tonight's that workers score with the model that a job starts from.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

// For a warm start of a network, whose day levels follow from those scores: see
// learn/models/deep/deep_level.h, and FitParent in learn/train/baseline.h.
absl::StatusOr<pb::Baseline> PlanParentSample(const pb::ModelIndex& parent,
                                              const InputSurvey& input);

}  // namespace nightjar
