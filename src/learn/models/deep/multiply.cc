#include "learn/models/deep/multiply.h"

#include <algorithm>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/multiply.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using FloatLanes = hn::CappedTag<float, kGridLanes>;
constexpr size_t kVectorFloats = hn::MaxLanes(FloatLanes());
// A tile's sums take three quarters of the registers: AVX-512 has 32, and the others 16.
constexpr size_t kTileRows = 6;
constexpr size_t kTileVectors = kVectorFloats == 16 ? 4 : 2;

struct Product {
  size_t rows;
  size_t depth;
  const float* left;
  size_t left_row_step;
  size_t left_depth_step;
  const float* right;
  size_t right_step;
  float* out;
  size_t out_step;
  bool adds;
};

template <size_t kRows, size_t kVectors>
HWY_INLINE void MultiplyTile(const Product& product, size_t row, size_t column) {
  const FloatLanes d;
  float* const out = product.out + row * product.out_step + column;
  const float* left = product.left + row * product.left_row_step;
  const float* right = product.right + column;
  hn::Vec<FloatLanes> sums[kRows][kVectors];
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    const float* at = out + i / kVectors * product.out_step + i % kVectors * kVectorFloats;
    sums[i / kVectors][i % kVectors] = product.adds ? hn::LoadU(d, at) : hn::Zero(d);
  }
  for (size_t depth = 0; depth < product.depth; ++depth) {
#pragma GCC unroll 8
    for (size_t r = 0; r < kRows; ++r) {
      const auto factor = hn::Set(d, left[r * product.left_row_step]);
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v) {
        sums[r][v] = hn::MulAdd(factor, hn::LoadU(d, right + v * kVectorFloats), sums[r][v]);
      }
    }
    left += product.left_depth_step;
    right += product.right_step;
  }
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    float* at = out + i / kVectors * product.out_step + i % kVectors * kVectorFloats;
    hn::StoreU(sums[i / kVectors][i % kVectors], d, at);
  }
}

template <size_t kVectors>
void MultiplyColumns(const Product product, size_t column) {
  size_t row = 0;
  for (; row + kTileRows <= product.rows; row += kTileRows) {
    MultiplyTile<kTileRows, kVectors>(product, row, column);
  }
  for (; row < product.rows; ++row) MultiplyTile<1, kVectors>(product, row, column);
}

}  // namespace

void MultiplyOnTarget(const Factor& left, const Factor& right, Grid& out, bool adds) {
  Product product{
      left.rows(),         left.columns(),      left.given.values, left.given.step, 1,
      right.packed.row(0), right.packed.step(), out.row(0),        out.step(),      adds};
  if (left.turned == Turned::kYes) std::swap(product.left_row_step, product.left_depth_step);
  constexpr size_t kTileColumns = kTileVectors * kVectorFloats;
  size_t column = 0;
  for (; column + kTileColumns <= right.columns(); column += kTileColumns) {
    MultiplyColumns<kTileVectors>(product, column);
  }
  for (; column < right.columns(); column += kVectorFloats) MultiplyColumns<1>(product, column);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {
namespace {

HWY_EXPORT(MultiplyOnTarget);

void CopyRight(Factor& factor) {
  const GridView given = factor.given;
  Grid& packed = factor.packed;
  packed.Reshape(factor.rows(), factor.columns());
  for (size_t row = 0; row < factor.rows(); ++row) {
    std::fill_n(packed.row(row) + factor.columns(), kGridLanes, 0.0F);
    if (factor.turned == Turned::kNo) std::copy_n(given.row(row), given.columns, packed.row(row));
  }
  if (factor.turned == Turned::kNo) return;
  // In strips, so that each cache line of the result is written at once.
  for (size_t first = 0; first < given.rows; first += kGridLanes) {
    const size_t end = std::min(first + kGridLanes, given.rows);
    for (size_t column = 0; column < given.columns; ++column) {
      float* to = packed.row(column);
      for (size_t row = first; row < end; ++row) to[row] = given.row(row)[column];
    }
  }
}

void MultiplyFloats(const Factor& left, const Factor& right, Grid& out, bool adds) {
  HWY_DYNAMIC_DISPATCH(MultiplyOnTarget)(left, right, out, adds);
}

}  // namespace

const Multiplier kFloatMultiplier{"float32", [](Factor&) {}, CopyRight, MultiplyFloats};

}  // namespace nightjar
#endif
