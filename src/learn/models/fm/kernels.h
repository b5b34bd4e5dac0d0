// The formula of fields.h and its gradients for many rows, on the processor's widest vectors.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "learn/models/fm/fields.h"

namespace nightjar {

// Factors are handled this many at a time. Every sum over them can be taken in such slices.
constexpr size_t kSliceFactors = 8;
using Slice = std::array<float, kSliceFactors>;

// One cache line, so that adding to the gradient misses no other.
struct alignas(64) FactorSlice {
  Slice factors;
  Slice gradient;
};

// A step's rows, with each feature as an id.
struct FieldRows {
  size_t rows = 0;
  std::vector<std::vector<uint32_t>> columns;  // [own column][row]
  std::vector<uint32_t> scattered;             // The columns with too many ids to stay in cache.
  std::vector<size_t> bag_ends;                // By row. Empty if there is no bag.
  std::vector<uint32_t> bag_ids;
  std::vector<float> bag_values;
};

// `slices` are by id, and `weights` are in the order of Fields::ForEachPair.
void AddInteractions(const Fields& fields, const FieldRows& rows,
                     std::span<const FactorSlice> slices, std::span<const float> weights,
                     std::span<float> margins);

// `residuals` are the derivatives of the rows' losses by their margins. `of_weights` is estimated
// from one in `stride` blocks of rows.
void AddInteractionGradients(const Fields& fields, const FieldRows& rows,
                             std::span<FactorSlice> slices, std::span<const float> weights,
                             std::span<const float> residuals, size_t stride,
                             std::span<float> of_weights);

}  // namespace nightjar
