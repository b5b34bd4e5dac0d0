// Whether one model's loss is higher than another's on the same rows, and how surely.
#pragma once

#include <span>

#include "registry/model_io/metrics.h"

namespace nightjar {

struct PairedRow {
  float weight;
  float label;
  float score;
  float previous_score;
};

// `rows` are in the order of the input.
pb::Comparison CompareLosses(ScoreType type, std::span<const PairedRow> rows);

}  // namespace nightjar
