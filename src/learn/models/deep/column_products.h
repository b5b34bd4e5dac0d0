// A network's first layer, for scoring. Its output is a sum of one product for each column, and
// rows that share a value share that product: see journal/deep-scoring.md.
//
// The outputs are computed in strips of kGridBlock. A group of columns is multiplied, and then its
// products are added to the rows' totals while they are still in cache.
#pragma once

#include <cstdint>
#include <span>

#include "learn/models/deep/grid.h"

namespace nightjar {

// Vectors that are cut into slices of kGridLanes values: the first slices of all, then their second
// ones, and so on. A tile then reaches all of its vectors from one register.
class SlicedVectors {
 public:
  void Reshape(size_t count, size_t width) {
    slice_step_ = count * kGridLanes;
    values_.resize(count * PadTo(kGridBlock, width));
  }
  size_t slice_step() const { return slice_step_; }
  float* at(size_t vector, size_t value = 0) {
    return &values_[vector * kGridLanes + value / kGridLanes * slice_step_ + value % kGridLanes];
  }

 private:
  size_t slice_step_ = 0;
  PlainVector<float> values_;
};

// Which vectors at most a few hundred rows use, and one thread's room for their products.
class SharedInputs {
 public:
  struct Column {
    size_t vectors;
    bool ends_group;
  };

  void Reset(size_t rows, size_t columns);
  // The column has the next `count` vectors. Row i uses number numbers[ids[i]] of these, counted
  // from 1. Number 0 is all zeros.
  void AddColumn(size_t count, const uint8_t* numbers, const uint32_t* ids);

  size_t rows() const { return rows_; }
  std::span<const Column> columns() const { return columns_; }
  // Into products(), at column * rows() + row. The first product is zeros.
  const uint16_t* offsets() const { return offsets_.data(); }
  float* products() { return products_.data(); }

 private:
  size_t rows_ = 0;
  size_t in_group_ = 0;  // The vectors of the last group.
  std::vector<Column> columns_;
  PlainVector<uint16_t> offsets_;
  PlainVector<float> products_;
};

// Of a matrix with rows of `width`: all rows' first `strip` values, then their next, and so on. The
// last are padded with zeros.
PlainVector<float> CutIntoStrips(std::span<const float> matrix, size_t width, size_t strip);

// Any number of threads may share one.
class ColumnProducts {
 public:
  // `weights` has a row for each of the `columns` × `width` inputs, and then one of biases.
  ColumnProducts(std::span<const float> weights, size_t columns, size_t width);

  // Writes each row's outputs. Each product starts at zero, and they are added in the order of the
  // columns, so a row's bits do not depend on the other rows.
  void Apply(SharedInputs& inputs, SlicedVectors& vectors, SlicedVectors& outputs) const;

 private:
  size_t width_;
  size_t inputs_;
  size_t outputs_;
  PlainVector<float> strips_;
};

}  // namespace nightjar
