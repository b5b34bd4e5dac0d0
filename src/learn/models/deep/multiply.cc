#include "learn/models/deep/multiply.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/multiply.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using FloatLanes = hn::CappedTag<float, kProductLanes>;
constexpr size_t kVectorFloats = hn::MaxLanes(FloatLanes());
// A tile's sums take three quarters of the registers: AVX-512 has 32, and the others 16.
constexpr size_t kTileRows = 6;
constexpr size_t kTileVectors = kVectorFloats == 16 ? 4 : 2;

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

void MultiplyOnTarget(const Product& product) {
  constexpr size_t kTileColumns = kTileVectors * kVectorFloats;
  size_t column = 0;
  for (; column + kTileColumns <= product.columns; column += kTileColumns) {
    MultiplyColumns<kTileVectors>(product, column);
  }
  for (; column < product.columns; column += kVectorFloats) MultiplyColumns<1>(product, column);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(MultiplyOnTarget);

void Multiply(const Product& product) { HWY_DYNAMIC_DISPATCH(MultiplyOnTarget)(product); }

}  // namespace nightjar
#endif
