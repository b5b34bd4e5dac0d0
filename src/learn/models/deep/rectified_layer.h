// A layer that follows a ReLU, for scoring. About two thirds of its inputs are zero, so it lists
// the others and multiplies only those: see journal/deep-scoring.md.
#pragma once

#include "learn/models/deep/column_products.h"

namespace nightjar {

// One thread's room for each row's positive inputs.
struct ActiveInputs {
  PlainVector<float> values;
  PlainVector<uint32_t> offsets;  // Of their weights.
  PlainVector<uint32_t> counts;   // By row.
};

// Any number of threads may share one.
class RectifiedLayer {
 public:
  // The weights of so many inputs and outputs fit the first-level cache.
  static constexpr size_t kPanelInputs = 128;
  static constexpr size_t kPanelOutputs = 64;

  // `weights` has a row for each input, and then one of biases.
  RectifiedLayer(std::span<const float> weights, size_t inputs);

  // Negative inputs count as zero. A row's bits do not depend on the other rows.
  void Apply(size_t rows, SlicedVectors& inputs, ActiveInputs& active,
             SlicedVectors& outputs) const;

 private:
  size_t inputs_;
  size_t outputs_;
  PlainVector<float> panels_;  // In strips of kPanelOutputs.
};

}  // namespace nightjar
