// The gate's samples of an input: those that it reads, and those that the cluster scores.
#pragma once

#include "data/input/plan/planner.h"

namespace nightjar {

// About `rows` rows from places all over the input, or all of it if it has no more.
absl::StatusOr<pb::Split> SampleSplit(const InputSurvey& input, uint64_t rows);

// Likewise for two models to score. Only the start of an archive is cheap to sample, and may be
// unlike the rest. So held-out archives are given whole, with the share of their records to score.
absl::Status ChooseComparedRows(const InputSurvey& input, uint64_t rows, pb::Baseline& baseline);

struct SpreadRows {
  Rows rows;                      // In the input's order. No row is here twice.
  uint64_t places = 0;            // Evenly spaced. If all of the input was read, each row is one.
  std::vector<pb::Piece> pieces;  // Where they are from.
};

// Enough rows to judge a value that has one click in a hundred, from at most 32 MiB.
absl::StatusOr<SpreadRows> SampleEvenly(const InputSurvey& input);

// For a message: the value of `column` whose feature has these low bits. Reads the sample again.
std::string SpellValue(const InputSurvey& input, const SpreadRows& sample, int column,
                       uint32_t value);

}  // namespace nightjar
