// Whether one model's loss is higher than another's on the same rows, and how surely.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "registry/model_io/metrics.h"

namespace nightjar {

struct PairedRow {
  float weight;
  float label;
  float score;
  float previous_score;
};

struct RowLosses {
  double weight;
  double loss;
  double previous;
};

// For `count` rows in the order of the input, under any loss.
pb::PairedLosses PairLosses(size_t count, absl::FunctionRef<RowLosses(size_t row)> losses_of);

// `rows` are in the order of the input.
pb::Comparison CompareLosses(ScoreType type, std::span<const PairedRow> rows);

}  // namespace nightjar
