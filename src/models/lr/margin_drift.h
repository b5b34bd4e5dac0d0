// Measures how far the weights' updates move the mean margin. Centred gradients leave it to chance,
// and with hundreds of features in a row it wanders faster than the labels can reveal.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "models/design_matrix.h"

namespace nightjar {

class MarginDrift {
 public:
  // How much the mean margin of these rows has changed in each step since the last call. Only the
  // features of both calls count. `parts` are those of the sealed `design`, and hold weights.
  float PerStep(const DesignMatrix& design, std::span<const KeyedValues> parts, size_t rows,
                StepNumber step);

 private:
  using Weights = absl::flat_hash_map<std::pair<MatrixId, Key>, float>;

  StepNumber last_step_ = 0;
  Weights before_;
  Weights now_;
  std::vector<float> means_;  // By place.
};

}  // namespace nightjar
