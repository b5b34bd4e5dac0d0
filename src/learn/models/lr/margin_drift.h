// Measures how far the weights' updates move the mean margin. Centred gradients leave it to chance,
// and with hundreds of features in a row it wanders faster than the labels can reveal.
#pragma once

#include "learn/models/design_matrix.h"
#include "learn/models/distinct.h"

namespace nightjar {

class MarginDrift {
 public:
  // How much the mean margin of these rows has changed in each step since the last call. Only the
  // features of both calls count. `parts` are those of the sealed `design`, and hold weights.
  // Rows count by their curvatures, so that undoing the change keeps the mean prediction.
  float PerStep(const DesignMatrix& design, std::span<const KeyedValues> parts,
                std::vector<float> curvatures, StepNumber step);

 private:
  struct Seen {
    float weight = 0;
    float change = 0;  // Since the call before, if it was in that.
    uint32_t call = 0;
  };

  // Notes the weights, and returns the sum of their changes since the last call times their means.
  double Compare(std::span<const KeyedValues> parts);

  StepNumber last_step_ = 0;
  uint32_t call_ = 1;
  Distinct<uint64_t, uint32_t> ids_;  // Of the features of the last few calls.
  std::vector<Seen> seen_;            // By id.
  std::vector<float> means_;          // By place.
};

}  // namespace nightjar
