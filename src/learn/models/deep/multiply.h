// The product of two matrices of floats, on the processor's widest vectors.
#pragma once

#include <cstddef>

namespace nightjar {

// The widest vector, in floats.
constexpr size_t kProductLanes = 16;

constexpr size_t PadToLanes(size_t values) {
  return (values + kProductLanes - 1) / kProductLanes * kProductLanes;
}

// out = left × right, where `left` has `rows` × `depth` values and `right` has `depth` × `columns`.
// A value of `out` is summed in the order of the depth, so it does not depend on the other rows.
struct Product {
  size_t rows;
  size_t depth;
  size_t columns;  // A multiple of kProductLanes.

  const float* left;
  size_t left_row_step;    // Swapping these two
  size_t left_depth_step;  // transposes `left`.
  const float* right;
  size_t right_step;
  float* out;
  size_t out_step;
  bool adds = false;  // To what `out` holds.
};

void Multiply(const Product& product);

}  // namespace nightjar
