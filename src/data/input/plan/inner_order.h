// Whether an archive's rows have an order of their own. If they have none, its first rows are as
// typical as any others, and a sample need not read the archives that are like it to their ends.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

// Reads one of the survey's files whole. True if its labels differ from place to place, if the
// survey's sample of heads misjudges its features, or if it has far more or fewer rows than the
// survey estimates.
absl::StatusOr<bool> HasInnerOrder(const InputSurvey& survey, size_t file, Labels labels);

}  // namespace nightjar
