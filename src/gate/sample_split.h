// A bounded share of an input, for the scores that the gate asks of the cluster.
#pragma once

#include "input/planner.h"

namespace nightjar {

// About `rows` rows from places all over the input, or all of it if it has no more. An archive
// gives only its first rows, since any later ones would cost all before them.
absl::StatusOr<pb::Split> SampleSplit(const InputSurvey& input, uint64_t rows);

}  // namespace nightjar
