// A bounded share of an input, for the scores that the gate asks of the cluster.
#pragma once

#include "input/planner.h"

namespace nightjar {

// About `rows` rows from places all over the input, or all of it if it has no more. An archive
// gives only its first rows, since any later ones would cost all before them.
absl::StatusOr<pb::Split> SampleSplit(const InputSurvey& input, uint64_t rows);

struct SpreadRows {
  Rows rows;            // No row of the input is here twice.
  uint64_t places = 0;  // Evenly spaced. If all of the input was read, each row is one.
};

// The survey's sample, unless the input has archives, of which that saw only the starts.
// `splits` are the planned ones, which know ways into them.
absl::StatusOr<SpreadRows> SampleEvenly(const InputSurvey& input, const PlannedSplits& splits);

}  // namespace nightjar
