#include "learn/models/deep/multiply.h"

#include <algorithm>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/multiply.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "learn/models/deep/whole_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {

// A full tile has 6 rows, and takes three quarters of the registers: AVX-512 has 32, the others 16.
constexpr size_t kTileVectors = kLaneCount == 16 ? 4 : 2;

template <bool kHalves, size_t kRows, size_t kVectors>
HWY_INLINE void MultiplyTile(const FloatProduct& product, size_t row, size_t column) {
  const float* left = product.left + row * product.left_row_step;
  const float* right = product.right + column;
  const auto place = [&](size_t i, size_t step) {
    return (row + i / kVectors) * step + column + i % kVectors * kLaneCount;
  };
  const auto start = [&](size_t i) HWY_ATTR __attribute__((always_inline)) {
    return product.start ? hn::LoadU(kFloats, product.start + place(i, product.start_step))
                         : hn::Zero(kFloats);
  };
  std::conditional_t<kHalves, Words, Floats> sums[kRows * kVectors];
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    if constexpr (kHalves) {
      sums[i] = hn::Zero(kWords);
    } else {
      sums[i] = start(i);
    }
  }
#pragma GCC unroll 2
  for (size_t depth = 0; depth < product.depth; ++depth) {
#pragma GCC unroll 8
    for (size_t r = 0; r < kRows; ++r) {
      const Floats x = hn::Set(kFloats, left[r * product.left_row_step]);
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v) {
        const Floats y = hn::LoadU(kFloats, right + v * kLaneCount);
        auto& sum = sums[r * kVectors + v];
        if constexpr (kHalves) {
          sum = AddHalfProducts(sum, hn::BitCast(kWords, x), hn::BitCast(kWords, y));
        } else {
          sum = hn::MulAdd(x, y, sum);
        }
      }
    }
    left += product.left_depth_step;
    right += product.right_step;
  }
  const Floats scale = hn::Set(kFloats, product.scale_of_halves.value_or(0));
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    float* const out = product.out + place(i, product.out_step);
    if constexpr (kHalves) {
      hn::StoreU(hn::MulAdd(hn::ConvertTo(kFloats, sums[i]), scale, start(i)), kFloats, out);
    } else {
      hn::StoreU(sums[i], kFloats, out);
    }
  }
}

// Does the columns from `column` on, for as long as they reach the last of kVectors. A tile of
// fewer than 8 sums waits for its own results, so narrow ones have 8 rows, and 8 are not 6 and 2.
template <bool kHalves, size_t kVectors>
HWY_NOINLINE size_t MultiplyColumns(const FloatProduct product, size_t column) {
  constexpr size_t kRows = kVectors == kTileVectors ? 6 : 8;
  constexpr size_t kColumns = kVectors * kLaneCount;
  for (; column + kColumns - kLaneCount < product.columns; column += kColumns) {
    size_t row = 0;
    for (; row + kRows <= product.rows && (kRows == 8 || row + 8 != product.rows); row += kRows) {
      MultiplyTile<kHalves, kRows, kVectors>(product, row, column);
    }
    for (; row + 4 <= product.rows; row += 4)
      MultiplyTile<kHalves, 4, kVectors>(product, row, column);
    for (; row + 2 <= product.rows; row += 2)
      MultiplyTile<kHalves, 2, kVectors>(product, row, column);
    if (row < product.rows) MultiplyTile<kHalves, 1, kVectors>(product, row, column);
  }
  return column;
}

template <bool kHalves>
HWY_INLINE void MultiplyAllColumns(const FloatProduct& product) {
  size_t column = 0;
  const auto reaches = [&](size_t vectors) {
    return column + (vectors - 1) * kLaneCount < product.columns;
  };
  if (reaches(kTileVectors)) column = MultiplyColumns<kHalves, kTileVectors>(product, column);
  if (kTileVectors > 2 && reaches(2)) column = MultiplyColumns<kHalves, 2>(product, column);
  if (reaches(1)) MultiplyColumns<kHalves, 1>(product, column);
}

}  // namespace

void MultiplyOnTarget(const FloatProduct& product) {
  product.scale_of_halves ? MultiplyAllColumns<true>(product) : MultiplyAllColumns<false>(product);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {
namespace {

HWY_EXPORT(MultiplyOnTarget);

void CopyRight(ListedRows matrix, Turned turned, Factor& right) {
  right.depth = matrix.rows.size();
  right.places = matrix.columns;
  if (turned == Turned::kYes) std::swap(right.depth, right.places);
  Grid& packed = right.packed;
  packed.Reshape(right.depth, right.places);
  if (turned == Turned::kYes) return TransposeFloats(matrix, packed.row(0), packed.step());
  for (size_t row = 0; row < right.depth; ++row) {
    std::copy_n(matrix.rows[row], matrix.columns, packed.row(row));
  }
}

void PointLeft(GridView matrix, Factor& left, Factor* pile) {
  left.places = matrix.rows;
  left.depth = matrix.columns;
  left.given = matrix;
  if (pile == nullptr) return;
  pile->places = matrix.columns;
  pile->packed.Reshape(pile->room, matrix.columns);
  for (size_t row = 0; row < matrix.rows; ++row) {
    std::copy_n(matrix.row(row), matrix.columns, pile->packed.row(pile->depth++));
  }
  pile->given = pile->packed.First(pile->depth, matrix.columns);
}

void MultiplyFactors(const Factor& left, const Factor& right, GridView start, Grid& out) {
  const bool turned = left.turned == Turned::kYes;
  MultiplyFloats({.rows = left.places,
                  .depth = left.depth,
                  .columns = right.places,
                  .left = left.given.values,
                  .left_row_step = turned ? 1 : left.given.step,
                  .left_depth_step = turned ? left.given.step : 1,
                  .right = right.packed.row(0),
                  .right_step = right.packed.step(),
                  .start = start.values,
                  .start_step = start.step,
                  .out = out.row(0),
                  .out_step = out.step()});
}

// Every processor has vectors of four floats, and two perfect shuffles transpose four of them.
void TransposeFour(const float* const* rows, size_t column, float* out, size_t step) {
  using Four = float __attribute__((vector_size(16), aligned(4), may_alias));
  const auto load = [&](size_t row) { return *reinterpret_cast<const Four*>(rows[row] + column); };
  const auto low = [](Four a, Four b) { return __builtin_shufflevector(a, b, 0, 4, 1, 5); };
  const auto high = [](Four a, Four b) { return __builtin_shufflevector(a, b, 2, 6, 3, 7); };
  const Four a = low(load(0), load(2)), b = high(load(0), load(2));
  const Four c = low(load(1), load(3)), d = high(load(1), load(3));
  *reinterpret_cast<Four*>(out) = low(a, c);
  *reinterpret_cast<Four*>(out + step) = high(a, c);
  *reinterpret_cast<Four*>(out + 2 * step) = low(b, d);
  *reinterpret_cast<Four*>(out + 3 * step) = high(b, d);
}

}  // namespace

const Multiplier kFloatMultiplier{"float32", 1.5F, CopyRight, PointLeft, MultiplyFactors};

void MultiplyFloats(const FloatProduct& product) {
  HWY_DYNAMIC_DISPATCH(MultiplyOnTarget)(product);
}

// In strips, so that each cache line of the result is written at once.
void TransposeFloats(ListedRows matrix, float* out, size_t step) {
  for (size_t first = 0; first < matrix.rows.size(); first += kGridLanes) {
    const size_t end = std::min(first + kGridLanes, matrix.rows.size());
    size_t column = 0;
    for (; end % 4 == 0 && column + 4 <= matrix.columns; column += 4) {
      for (size_t row = first; row < end; row += 4) {
        TransposeFour(&matrix.rows[row], column, out + column * step + row, step);
      }
    }
    for (; column < matrix.columns; ++column) {
      for (size_t row = first; row < end; ++row)
        out[column * step + row] = matrix.rows[row][column];
    }
  }
}

}  // namespace nightjar
#endif
