#include "learn/models/deep/column_products.h"

#include <algorithm>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/column_products.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using StripLanes = hn::CappedTag<float, kGridLanes>;
constexpr size_t kStripLanes = hn::MaxLanes(StripLanes());
constexpr size_t kStripVectors = kGridBlock / kStripLanes;
// Eight sums are under way at once, which keeps both adders of a core busy.
constexpr size_t kStripRows = std::max<size_t>(8 / kStripVectors, 1);

struct Strip {
  const float* weights;
  size_t width;    // Of a column's vectors.
  size_t outputs;  // The others are padding.
  const float* vectors;
  size_t vector_step;  // These two go from one slice to the next.
  size_t total_step;
  float* totals;
};

// Two registers for each vector at a time, so that the sums and the weights fit AVX2's sixteen.
template <size_t kCount>
HWY_INLINE void MultiplyVectors(const Strip& strip, const float* vectors, const float* weights,
                                float* products) {
  const StripLanes d;
  hn::Vec<StripLanes> sums[2 * kCount];
#pragma GCC unroll 32
  for (auto& sum : sums) sum = hn::Zero(d);
  const auto add = [&](size_t depth) HWY_ATTR __attribute__((always_inline)) {
#pragma GCC unroll 32
    for (size_t i = 0; i < 2 * kCount; ++i) {
      sums[i] =
          hn::MulAdd(hn::Set(d, vectors[i / 2 * kGridLanes + depth]),
                     hn::Load(d, weights + depth * kGridBlock + i % 2 * kStripLanes), sums[i]);
    }
  };
  size_t left = strip.width;
  for (; left >= kGridLanes; left -= kGridLanes) {
#pragma GCC unroll 4
    for (size_t depth = 0; depth < kGridLanes; ++depth) add(depth);
    vectors += strip.vector_step;
    weights += kGridLanes * kGridBlock;
  }
#pragma GCC unroll 1
  for (size_t depth = 0; depth < left; ++depth) add(depth);
#pragma GCC unroll 32
  for (size_t i = 0; i < 2 * kCount; ++i) {
    hn::Store(sums[i], d, products + i / 2 * kGridBlock + i % 2 * kStripLanes);
  }
}

// In tiles of kCount, and the rest in smaller ones.
template <size_t kCount>
HWY_INLINE void MultiplyColumn(const Strip& strip, size_t count, const float* vectors,
                               const float* weights, float* products) {
  for (; count >= kCount; count -= kCount) {
    for (size_t first = 0; first < strip.outputs; first += 2 * kStripLanes) {
      MultiplyVectors<kCount>(strip, vectors, weights + first, products + first);
    }
    vectors += kCount * kGridLanes;
    products += kCount * kGridBlock;
  }
  if constexpr (kCount > 1) {
    MultiplyColumn<(kCount > 4 ? 4 : kCount / 2)>(strip, count, vectors, weights, products);
  }
}

// Adds to a few rows' totals their products in `columns` columns.
template <size_t kRows>
HWY_INLINE void AddProducts(const float* products, const uint16_t* offsets, size_t columns,
                            size_t rows, float* totals, size_t total_step) {
  const StripLanes d;
  const auto place = [&](size_t i) {
    const size_t output = i % kStripVectors * kStripLanes;
    return totals + output / kGridLanes * total_step + i / kStripVectors * kGridLanes +
           output % kGridLanes;
  };
  hn::Vec<StripLanes> sums[kRows * kStripVectors];
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kStripVectors; ++i) sums[i] = hn::Load(d, place(i));
  for (size_t column = 0; column < columns; ++column, offsets += rows) {
#pragma GCC unroll 32
    for (size_t i = 0; i < kRows * kStripVectors; ++i) {
      const float* product = products + offsets[i / kStripVectors];
      sums[i] = hn::Add(sums[i], hn::Load(d, product + i % kStripVectors * kStripLanes));
    }
  }
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kStripVectors; ++i) hn::Store(sums[i], d, place(i));
}

// Adds all columns' products to the totals.
void AddStrip(SharedInputs& inputs, const Strip strip) {
  const size_t rows = inputs.rows();
  float* const products = inputs.products();
  const float* vectors = strip.vectors;
  float* next = products + kGridBlock;
  for (size_t column = 0, first = 0; const auto [count, ends_group] : inputs.columns()) {
    const float* const weights = strip.weights + column++ * strip.width * kGridBlock;
    MultiplyColumn<(kStripLanes == 16 ? 12 : 6)>(strip, count, vectors, weights, next);
    vectors += count * kGridLanes;
    next += count * kGridBlock;
    if (!ends_group) continue;
    const uint16_t* const offsets = inputs.offsets() + first * rows;
    size_t row = 0;
    for (; row + kStripRows <= rows; row += kStripRows) {
      AddProducts<kStripRows>(products, offsets + row, column - first, rows,
                              strip.totals + row * kGridLanes, strip.total_step);
    }
    for (; row < rows; ++row) {
      AddProducts<1>(products, offsets + row, column - first, rows, strip.totals + row * kGridLanes,
                     strip.total_step);
    }
    first = column;
    next = products + kGridBlock;
  }
}

}  // namespace

void ApplyStripOnTarget(SharedInputs& inputs, SlicedVectors& vectors, const float* weights,
                        size_t width, size_t outputs, float* totals) {
  const StripLanes d;
  const size_t step = inputs.rows() * kGridLanes;
  const float* const biases = weights + inputs.columns().size() * width * kGridBlock;
  for (size_t i = 0; i < kGridBlock; i += kStripLanes) {
    const auto bias = hn::Load(d, biases + i);
    float* const slice = totals + i / kGridLanes * step + i % kGridLanes;
    for (size_t at = 0; at < step; at += kGridLanes) hn::Store(bias, d, slice + at);
  }
  AddStrip(inputs, {weights, width, outputs, vectors.at(0), vectors.slice_step(), step, totals});
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {
namespace {

HWY_EXPORT(ApplyStripOnTarget);

// A strip of this many products, and one of the rows' totals, stay in the first-level cache.
constexpr size_t kProductsInGroup = 192;

}  // namespace

void SharedInputs::Reset(size_t rows, size_t columns) {
  rows_ = rows;
  in_group_ = 0;
  columns_.clear();
  offsets_.resize(rows * columns);
  products_.resize((1 + std::max(rows, kProductsInGroup)) * kGridBlock);
  std::fill_n(products_.begin(), kGridBlock, 0.0F);
}

void SharedInputs::AddColumn(size_t count, const uint8_t* numbers, const uint32_t* ids) {
  if (in_group_ + count > kProductsInGroup) {
    in_group_ = 0;
  } else if (!columns_.empty()) {
    columns_.back().ends_group = false;
  }
  const std::span offsets(&offsets_[columns_.size() * rows_], rows_);
  const auto before = static_cast<uint16_t>(in_group_);
  for (uint16_t& offset : offsets) offset = numbers[*ids++];
  for (uint16_t& offset : offsets) offset = offset == 0 ? 0 : (before + offset) * kGridBlock;
  columns_.push_back({count, true});
  in_group_ += count;
}

PlainVector<float> CutIntoStrips(std::span<const float> matrix, size_t width, size_t strip) {
  PlainVector<float> strips(matrix.size() / width * PadTo(strip, width), 0.0F);
  float* to = strips.data();
  for (size_t first = 0; first < width; first += strip) {
    for (size_t at = first; at < matrix.size(); at += width, to += strip) {
      std::copy_n(&matrix[at], std::min(strip, width - first), to);
    }
  }
  return strips;
}

ColumnProducts::ColumnProducts(std::span<const float> weights, size_t columns, size_t width)
    : width_(width),
      inputs_(columns * width),
      outputs_(weights.size() / (inputs_ + 1)),
      strips_(CutIntoStrips(weights, outputs_, kGridBlock)) {}

void ColumnProducts::Apply(SharedInputs& inputs, SlicedVectors& vectors,
                           SlicedVectors& outputs) const {
  outputs.Reshape(inputs.rows(), outputs_);
  const auto apply = HWY_DYNAMIC_DISPATCH(ApplyStripOnTarget);
  for (size_t first = 0; first < outputs_; first += kGridBlock) {
    apply(inputs, vectors, &strips_[first * (inputs_ + 1)], width_,
          std::min(kGridBlock, outputs_ - first), outputs.at(0, first));
  }
}

}  // namespace nightjar
#endif
