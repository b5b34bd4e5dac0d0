// Scores a sample of tonight's rows with the model that a job starts from.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

// For a warm start of a network, whose day levels follow from it: see
// learn/models/deep/deep_level.h. It reads through the parent's weights once.
absl::StatusOr<pb::ParentFit> FitParent(const pb::JobSpec& job, const InputSurvey& input);

}  // namespace nightjar
