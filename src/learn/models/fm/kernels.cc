// A block of rows is laid out field by field, so that weighing the pairs is a product of two small
// dense matrices.
#include "learn/models/fm/kernels.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/fm/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<float, 16>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;
constexpr size_t kLanes = hn::MaxLanes(kTag);

constexpr size_t kBlockRows = 16;
constexpr size_t kBlockFloats = kBlockRows * kSliceFactors;
// A tile's sums fill the registers of AVX2.
constexpr size_t kTileFields = 3;
constexpr size_t kTileVectors = 4;

using Row = float __attribute__((vector_size(sizeof(Slice)), may_alias));

HWY_INLINE Row& RowOf(Slice& slice) { return *reinterpret_cast<Row*>(&slice); }
HWY_INLINE const Row& RowOf(const Slice& slice) { return *reinterpret_cast<const Row*>(&slice); }
HWY_INLINE float Sum(const Row& x) {
  return ((x[0] + x[4]) + (x[2] + x[6])) + ((x[1] + x[5]) + (x[3] + x[7]));
}

// One field's factors in each row of a block.
struct alignas(64) FieldBlock {
  float floats[kBlockFloats];
  HWY_INLINE Row& row(size_t i) { return reinterpret_cast<Row*>(floats)[i]; }
};

class Block {
 public:
  // If `both_ways`, a pair's weight counts for each of its fields, and otherwise for the first.
  Block(const Fields& fields, const FieldRows& rows, std::span<const FactorSlice> slices,
        std::span<const float> weights, bool both_ways)
      : rows_(rows),
        slices_(slices.data()),
        size_((fields.size() + kTileFields - 1) / kTileFields * kTileFields),
        bag_(fields.bag()),
        both_ways_(both_ways),
        weights_(size_ * size_),
        sums(size_),
        others(size_) {
    const float* weight = weights.data();
    fields.ForEachPair([&](size_t f, size_t g, Key) {
      weights_[f * size_ + g] = *weight * (f == g && !both_ways ? 0.5F : 1);
      if (both_ways) weights_[g * size_ + f] = *weight;
      ++weight;
    });
  }

  size_t size() const { return size_; }
  bool has_bag() const { return !rows_.bag_ends.empty(); }
  float bag_weight() const { return weights_[bag_ * size_ + bag_]; }
  size_t BagBegin(size_t row) const { return row == 0 ? 0 : rows_.bag_ends[row - 1]; }

  // Fills `sums` and `bag_squares`. Rows beyond `count` keep what they had.
  HWY_INLINE void Gather(size_t first, size_t count) {
    for (size_t f = 0; f < rows_.columns.size(); ++f) {
      const uint32_t* ids = rows_.columns[f].data() + first;
      __builtin_prefetch(ids + std::min(3 * kBlockRows, rows_.rows - first));
      FieldBlock& field = sums[f];
      const FactorSlice* slices = slices_;
#pragma GCC unroll 4
      for (size_t i = 0; i < count; ++i) field.row(i) = RowOf(slices[ids[i]].factors);
    }
    for (size_t i = 0; has_bag() && i < count; ++i) {
      Row sum{};
      Row squares{};
      for (size_t at = BagBegin(first + i); at < rows_.bag_ends[first + i]; ++at) {
        const Row term = RowOf(slices_[rows_.bag_ids[at]].factors) * rows_.bag_values[at];
        sum += term;
        squares += term * term;
      }
      sums[bag_].row(i) = sum;
      bag_squares[i] = Sum(squares);
    }
  }

  // Asks for the factors of the next block, a few columns at a time, so that it overlaps with
  // Weigh.
  HWY_INLINE void Prefetch(size_t first_column, size_t next_row) const {
    if (next_row + kBlockRows > rows_.rows) return;
    for (size_t at = first_column; at < rows_.scattered.size(); at += size_ / kTileFields) {
      const uint32_t* ids = &rows_.columns[rows_.scattered[at]][next_row];
      for (size_t i = 0; i < kBlockRows; ++i) __builtin_prefetch(&slices_[ids[i]], 0, 2);
    }
  }

  // others = weights * sums, for the block that begins at row `first`.
  HWY_INLINE void Weigh(size_t first) {
    const size_t size = size_;
    const FieldBlock* from = sums.data();
    FieldBlock* to = others.data();
    for (size_t f = 0; f < size; f += kTileFields) {
      Prefetch(f / kTileFields, first + kBlockRows);
      const float* weights = &weights_[f * size];
      for (size_t at = 0; at < kBlockFloats; at += kTileVectors * kLanes) {
        Vector tile[kTileFields * kTileVectors];
        for (Vector& sum : tile) sum = hn::Zero(kTag);
        for (size_t g = both_ways_ ? 0 : f; g < size; ++g) {
#pragma GCC unroll 12
          for (size_t i = 0; i < std::size(tile); ++i) {
            const Vector factors = hn::Load(kTag, &from[g].floats[at + i % kTileVectors * kLanes]);
            tile[i] =
                hn::MulAdd(hn::Set(kTag, weights[i / kTileVectors * size + g]), factors, tile[i]);
          }
        }
#pragma GCC unroll 12
        for (size_t i = 0; i < std::size(tile); ++i) {
          hn::Store(tile[i], kTag,
                    &to[f + i / kTileVectors].floats[at + i % kTileVectors * kLanes]);
        }
      }
    }
  }

  // products[f][g] += others[f] . sums[g], at least where f <= g.
  HWY_INLINE void AddProducts(float* products) const {
    for (size_t f = 0; f < size_; f += kTileFields) {
      for (size_t g = f; g < size_; g += kTileFields) {
        Vector tile[kTileFields * kTileFields];
        for (Vector& sum : tile) sum = hn::Zero(kTag);
        for (size_t at = 0; at < kBlockFloats; at += kLanes) {
#pragma GCC unroll 9
          for (size_t i = 0; i < std::size(tile); ++i) {
            tile[i] = hn::MulAdd(hn::Load(kTag, &others[f + i / kTileFields].floats[at]),
                                 hn::Load(kTag, &sums[g + i % kTileFields].floats[at]), tile[i]);
          }
        }
#pragma GCC unroll 9
        for (size_t i = 0; i < std::size(tile); ++i) {
          products[(f + i / kTileFields) * size_ + g + i % kTileFields] +=
              hn::GetLane(hn::SumOfLanes(kTag, tile[i]));
        }
      }
    }
  }

 private:
  const FieldRows& rows_;
  const FactorSlice* slices_;
  size_t size_;  // Fields, padded to whole tiles.
  size_t bag_;
  bool both_ways_;
  std::vector<float> weights_;  // [f][g]

 public:
  std::vector<FieldBlock> sums;    // Of each field's factors.
  std::vector<FieldBlock> others;  // What each field's factors are multiplied by.
  float bag_squares[kBlockRows] = {};
};

}  // namespace

void AddTerms(const Fields& fields, const FieldRows& rows, std::span<const FactorSlice> slices,
              std::span<const float> weights, std::span<float> margins) {
  Block block(fields, rows, slices, weights, false);
  for (size_t first = 0; first < rows.rows; first += kBlockRows) {
    const size_t count = std::min(kBlockRows, rows.rows - first);
    block.Gather(first, count);
    block.Weigh(first);
    FieldBlock total;
    for (size_t at = 0; at < kBlockFloats; at += kLanes) {
      Vector sum = hn::Zero(kTag);
      for (size_t f = 0; f < fields.size(); ++f) {
        sum = hn::MulAdd(hn::Load(kTag, &block.sums[f].floats[at]),
                         hn::Load(kTag, &block.others[f].floats[at]), sum);
      }
      hn::Store(sum, kTag, &total.floats[at]);
    }
    for (size_t i = 0; i < count; ++i) {
      margins[first + i] += Sum(total.row(i));
      if (block.has_bag()) margins[first + i] -= block.bag_weight() * block.bag_squares[i];
    }
  }
}

void AddGradients(const Fields& fields, const FieldRows& rows, std::span<FactorSlice> slices,
                  std::span<const float> weights, std::span<const float> residuals, size_t stride,
                  std::span<float> of_weights) {
  Block block(fields, rows, slices, weights, true);
  std::vector<float> products(block.size() * block.size());
  float bag_squares = 0;
  size_t sampled_rows = 0;
  for (size_t first = 0; first < rows.rows; first += kBlockRows) {
    const size_t count = std::min(kBlockRows, rows.rows - first);
    float residual[kBlockRows] = {};
    std::copy_n(&residuals[first], count, residual);
    block.Gather(first, count);
    block.Weigh(first);
    for (size_t f = 0; f < rows.columns.size(); ++f) {
      const uint32_t* ids = rows.columns[f].data() + first;
      FieldBlock& others = block.others[f];
#pragma GCC unroll 4
      for (size_t i = 0; i < count; ++i)
        RowOf(slices[ids[i]].gradient) += residual[i] * others.row(i);
    }
    for (size_t i = 0; block.has_bag() && i < count; ++i) {
      for (size_t at = block.BagBegin(first + i); at < rows.bag_ends[first + i]; ++at) {
        const uint32_t id = rows.bag_ids[at];
        const float value = rows.bag_values[at];
        const Row itself = block.bag_weight() * value * RowOf(slices[id].factors);
        RowOf(slices[id].gradient) +=
            residual[i] * value * (block.others[fields.bag()].row(i) - itself);
      }
    }
    if (first / kBlockRows % stride != 0) continue;
    sampled_rows += count;
    for (size_t f = 0; f < fields.size(); ++f) {
      for (size_t i = 0; i < kBlockRows; ++i)
        block.others[f].row(i) = residual[i] * block.sums[f].row(i);
    }
    block.AddProducts(products.data());
    for (size_t i = 0; i < count; ++i) bag_squares += residual[i] * block.bag_squares[i];
  }
  const float scale =
      static_cast<float>(rows.rows) / static_cast<float>(std::max<size_t>(sampled_rows, 1));
  float* gradient = of_weights.data();
  fields.ForEachPair([&](size_t f, size_t g, Key) {
    const float product = products[f * block.size() + g];
    *gradient++ += scale * (f == g ? (product - bag_squares) / 2 : product);
  });
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(AddTerms);
HWY_EXPORT(AddGradients);

void AddInteractions(const Fields& fields, const FieldRows& rows,
                     std::span<const FactorSlice> slices, std::span<const float> weights,
                     std::span<float> margins) {
  HWY_DYNAMIC_DISPATCH(AddTerms)(fields, rows, slices, weights, margins);
}

void AddInteractionGradients(const Fields& fields, const FieldRows& rows,
                             std::span<FactorSlice> slices, std::span<const float> weights,
                             std::span<const float> residuals, size_t stride,
                             std::span<float> of_weights) {
  HWY_DYNAMIC_DISPATCH(AddGradients)(fields, rows, slices, weights, residuals, stride, of_weights);
}

}  // namespace nightjar
#endif
