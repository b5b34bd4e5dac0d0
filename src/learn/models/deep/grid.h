// The matrices that a network computes with.
#pragma once

#include <algorithm>
#include <cstddef>

#include "learn/models/plain_vector.h"

namespace nightjar {

constexpr size_t kGridLanes = 16;  // The floats in the widest vector, and in a cache line.
constexpr size_t kGridBlock = 32;  // Products are computed in squares of at most this side.

constexpr size_t PadTo(size_t unit, size_t count) { return (count + unit - 1) / unit * unit; }

struct GridView {
  const float* values = nullptr;
  size_t rows = 0;
  size_t columns = 0;
  size_t step = 0;  // From one row to the next.

  const float* row(size_t i) const { return values + i * step; }
};

// Has room for whole blocks, which is zeros at first.
class Grid {
 public:
  Grid() = default;
  Grid(size_t rows, size_t columns) { Reshape(rows, columns); }

  // A row takes an odd number of cache lines, so that a column spreads over all of a cache's sets.
  void Reshape(size_t rows, size_t columns) {
    step_ = PadTo(kGridBlock, columns) + kGridLanes;
    const size_t size = PadTo(kGridBlock, std::max<size_t>(rows, 1)) * step_;
    if (size > values_.size()) values_.resize(size, 0.0F);
  }

  size_t step() const { return step_; }
  float* row(size_t i) { return values_.data() + i * step_; }
  const float* row(size_t i) const { return values_.data() + i * step_; }
  GridView First(size_t rows, size_t columns) const { return {row(0), rows, columns, step_}; }

 private:
  size_t step_ = 0;
  PlainVector<float> values_;
};

}  // namespace nightjar
