// The formula of fields.h and its gradients for many rows, on the processor's widest vectors.
#pragma once

#include <span>
#include <vector>

#include "models/fm/fields.h"

namespace nightjar {

// Factors are handled this many at a time. Every sum over them can be taken in such slices.
constexpr size_t kSliceFactors = 8;
struct alignas(32) FactorSlice {
  float lanes[kSliceFactors];
};

// A step's rows, with each feature as an id.
struct FieldRows {
  size_t rows = 0;
  std::vector<std::vector<uint32_t>> columns;  // [own column][row]
  std::vector<size_t> bag_ends;                // By row. Empty if there is no bag.
  std::vector<uint32_t> bag_ids;
  std::vector<float> bag_values;
};

// `factors` are by id, and `weights` are in the order of Fields::ForEachPair.
struct SliceWeights {
  std::span<const FactorSlice> factors;
  std::span<const float> weights;
};

void AddInteractions(const Fields& fields, const FieldRows& rows, SliceWeights model,
                     std::span<float> margins);

// `residuals` are the derivatives of the rows' losses by their margins.
void AddInteractionGradients(const Fields& fields, const FieldRows& rows, SliceWeights model,
                             std::span<const float> residuals, std::span<FactorSlice> of_factors,
                             std::span<float> of_weights);

}  // namespace nightjar
