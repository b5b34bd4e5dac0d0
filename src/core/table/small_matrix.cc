#include "core/table/small_matrix.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/vectorize.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/table/small_matrix.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using StripLanes = hn::CappedTag<float, SmallMatrix::kPadding>;
constexpr size_t kStripFloats = hn::MaxLanes(StripLanes());

// Does the columns from `column` on, for as long as whole strips of kVectors remain.
template <size_t kVectors>
void AddStrips(const SmallMatrix& left, const SmallMatrix& right, SmallMatrix& sum,
               size_t& column) {
  constexpr size_t kRows = 4;
  const StripLanes d;
  const size_t depth = left.columns();
  const size_t columns = sum.columns();
  for (; column + kVectors * kStripFloats <= columns; column += kVectors * kStripFloats) {
    for (size_t row = 0; row < sum.rows(); row += kRows) {
      float* const out = sum[row] + column;
      const float* factors = left[row];
      const float* strip = right[0] + column;
      hn::Vec<StripLanes> tile[kRows * kVectors];
#pragma GCC unroll 16
      for (size_t i = 0; i < kRows * kVectors; ++i) {
        tile[i] = hn::LoadU(d, out + i / kVectors * columns + i % kVectors * kStripFloats);
      }
      for (size_t k = 0; k < depth; ++k, strip += columns) {
#pragma GCC unroll 16
        for (size_t i = 0; i < kRows * kVectors; ++i) {
          tile[i] = hn::MulAdd(hn::Set(d, factors[i / kVectors * depth + k]),
                               hn::LoadU(d, strip + i % kVectors * kStripFloats), tile[i]);
        }
      }
#pragma GCC unroll 16
      for (size_t i = 0; i < kRows * kVectors; ++i) {
        hn::StoreU(tile[i], d, out + i / kVectors * columns + i % kVectors * kStripFloats);
      }
    }
  }
}

// A tile takes half of the registers: AVX-512 has 32, and the others 16.
void AddProductOnTarget(const SmallMatrix& left, const SmallMatrix& right, SmallMatrix& sum) {
  size_t column = 0;
  AddStrips<kStripFloats == 16 ? 4 : 2>(left, right, sum, column);
  AddStrips<1>(left, right, sum, column);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(AddProductOnTarget);

void SmallMatrix::Reset(size_t rows, size_t columns) {
  rows_ = (rows + kPadding - 1) / kPadding * kPadding;
  columns_ = (columns + kPadding - 1) / kPadding * kPadding;
  memory_.GrowTo(rows_ * columns_ * sizeof(float));
  std::ranges::fill(values(), 0.0F);
}

NJ_VECTORIZED double SmallMatrix::SquaredNorm() const {
  double sums[kPadding] = {};
  const std::span<const float> all = values();
  for (size_t first = 0; first < all.size(); first += kPadding) {
#pragma GCC unroll 1  // Or GCC vectorizes the outer loop, with many shuffles.
    for (size_t i = 0; i < kPadding; ++i) sums[i] += double{all[first + i]} * all[first + i];
  }
  double total = 0;
  for (const double sum : sums) total += sum;
  return total;
}

NJ_VECTORIZED void SmallMatrix::Scale(double factor) {
  for (float& value : values()) {
    const auto scaled = static_cast<float>(value * factor);
    value = std::abs(scaled) < 1e-15F ? 0 : scaled;
  }
}

void Transpose(const SmallMatrix& matrix, SmallMatrix& out) {
  constexpr size_t kRun = SmallMatrix::kPadding;
  out.Reset(matrix.columns(), matrix.rows());
  for (size_t first = 0; first < matrix.rows(); first += kRun) {
    for (size_t column = 0; column < matrix.columns(); ++column) {
      for (size_t i = 0; i < kRun; ++i) out[column][first + i] = matrix[first + i][column];
    }
  }
}

void AddProduct(const SmallMatrix& left, const SmallMatrix& right, SmallMatrix& sum) {
  HWY_DYNAMIC_DISPATCH(AddProductOnTarget)(left, right, sum);
}

void SetToProduct(const SmallMatrix& left, const SmallMatrix& right, SmallMatrix& out) {
  out.Reset(left.rows(), right.columns());
  AddProduct(left, right, out);
}

// Newton-Schulz rounds take `root` to the square root and `inverse` to its inverse. The roots of
// their product's eigenvalues lie between `least` and 1, and each round first stretches them as
// Chen and Chow do, which halves the rounds.
SmallMatrix InverseRoot(const SmallMatrix& matrix, float ridge) {
  const size_t size = matrix.rows();
  SmallMatrix root(size, size);
  SmallMatrix inverse(size, size);
  std::ranges::copy(matrix.values(), root.values().begin());
  root.Scale(0.99 * (1 - ridge) / (std::sqrt(matrix.SquaredNorm()) + 1e-30));
  for (size_t i = 0; i < size; ++i) {
    root[i][i] += ridge;
    inverse[i][i] = 1;
  }
  SmallMatrix step;
  SmallMatrix next;
  for (double least = std::sqrt(ridge); least < 0.98;) {
    // A stronger stretch would send the largest nearly to 0, where rounding spoils them.
    const double bound = std::max(least, 0.1);
    const double stretch = std::sqrt(3 / (1 + bound + bound * bound));
    SetToProduct(inverse, root, step);
    step.Scale(-0.5 * stretch * stretch * stretch);
    for (size_t i = 0; i < size; ++i) step[i][i] += static_cast<float>(1.5 * stretch);
    SetToProduct(root, step, next);
    std::swap(root, next);
    SetToProduct(step, inverse, next);
    std::swap(inverse, next);
    least *= stretch * (1.5 - 0.5 * stretch * stretch * least * least);
  }
  return inverse;
}

}  // namespace nightjar
#endif
