// For a model that needs to see more of the input than its survey did.
#pragma once

#include "input/planner.h"

namespace nightjar {

// Rows from places all over the input, from about this much text.
absl::StatusOr<Rows> SampleMoreRows(const InputSurvey& survey, uint64_t bytes);

void AppendRows(const Rows& from, Rows& to);

}  // namespace nightjar
