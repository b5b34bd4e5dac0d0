#include "learn/models/deep/folded_columns.h"

#include <cmath>
#include <numeric>

#include "learn/models/deep/dither.h"
#include "learn/models/deep/network.h"

namespace nightjar {
namespace {

// The scale that makes a sum of this size fit a half, although each term is rounded by up to 1.
float ScaleOfHalves(float size) {
  constexpr float kLargestHalf = 30000;
  static_assert(kLargestHalf * 1.01F + FoldedColumns::kMostRows < INT16_MAX);
  return (size + kSmallestSize) / kLargestHalf;
}

float LargerOrNan(float a, float b) { return a < b || std::isnan(b) ? b : a; }

// Then a strip's products with any halves still add up within 32 bits.
float ScaleOfWeights(float length) { return (length + kSmallestSize) / 1000; }

constexpr size_t WordsOfHalves(size_t count) { return (count + 1) / 2; }

}  // namespace

void FoldedWeights::LoadForward(ListedRows weights, size_t width, std::span<const float> biases) {
  const size_t inputs = weights.rows.size();
  biases_.resize(PadTo(strip(), biases.size()), 0.0F);
  std::ranges::copy(biases, biases_.begin());
  forward_.resize(biases_.size() * inputs);
  forward_lengths_.clear();
  for (size_t unit = 0; unit < weights.columns; unit += strip()) {
    const size_t count = std::min(strip(), weights.columns - unit);
    for (size_t first = 0; first < inputs; first += width) {
      float* const to = &forward_[unit * inputs + first * strip()];
      for (size_t i = 0; i < width; ++i) {
        std::fill(std::copy_n(weights.rows[first + i] + unit, count, to + i * strip()),
                  to + (i + 1) * strip(), 0.0F);
      }
      if (words_ == StripWords::kFloats) continue;
      const GridView block{to, width, strip(), strip()};
      const float length = forward_lengths_.emplace_back(LongestColumn(block));
      JoinHalves(block, Along::kRows, WordsOfHalves(width), 1 / ScaleOfWeights(length), to,
                 strip());
    }
  }
}

void FoldedWeights::LoadBackward(ListedRows weights, size_t width) {
  const size_t step = PadTo(kGridLanes, width);
  const size_t columns = weights.rows.size() / width;
  backward_.resize(PadTo(strip(), weights.columns) * columns * step, 0.0F);
  backward_lengths_.clear();
  std::vector<const float*> rows(width);
  for (size_t unit = 0; unit < weights.columns; unit += strip()) {
    const size_t count = std::min(strip(), weights.columns - unit);
    for (size_t column = 0; column < columns; ++column) {
      float* const to = &backward_[(unit * columns + column * strip()) * step];
      for (size_t i = 0; i < width; ++i) rows[i] = weights.rows[column * width + i] + unit;
      TransposeFloats({rows, count}, to, step);
      if (words_ == StripWords::kFloats) continue;
      const GridView block{to, count, width, step};
      const float length = backward_lengths_.emplace_back(LongestColumn(block));
      JoinHalves(block, Along::kRows, kGridBlock, 1 / ScaleOfWeights(length), to, step);
    }
  }
}

void FoldedColumns::NumberIds(const EmbeddedRows& group, uint32_t repeated) {
  rows_ = group.rows;
  marks_.resize(std::max<size_t>(marks_.size(), repeated + 1));
  ids_.resize(group.columns * rows_);
  places_.resize(group.columns * place_step());
  starts_.assign(1, 0);
  uint32_t* const marks = marks_.data();
  uint32_t count = 0;
  for (size_t column = 0; column < group.columns; ++column) {
    uint32_t* place = &places_[column * place_step()];
    for (const uint32_t id : std::span(group.ids + column * group.column_step, rows_)) {
      uint32_t mark = marks[std::min(id, repeated)];
      if (mark == 0) {
        ids_[count] = id;
        mark = ++count;
        if (id < repeated) marks[id] = mark;
      }
      *place++ = mark - 1;
    }
    starts_.push_back(uint32_t{count});
  }
  for (const uint32_t id : std::span(ids_).first(count)) marks[std::min(id, repeated)] = 0;
  distinct_ = {.rows = count,
               .columns = 1,
               .ids = ids_.data(),
               .width = group.width,
               .values = group.values};
}

// A band is as many columns as have their strips in the first-level cache together.
size_t FoldedColumns::EndOfBand(size_t first_column) const {
  constexpr size_t kCachedStrips = 384;
  size_t end = first_column + 1;
  while (end < columns() && starts_[end + 1] - starts_[first_column] <= kCachedStrips) ++end;
  return end;
}

StripUses FoldedColumns::UsesOfBand(size_t first_column, size_t end_column, size_t unit) {
  return {.words = weights_.words_,
          .rows = rows_,
          .columns = end_column - first_column,
          .places = &places_[first_column * place_step()],
          .step = place_step(),
          .first_place = starts_[first_column],
          .strips = strips_.data(),
          .row_strips = RowStrips(unit)};
}

// Also sets the scale of the sums: no product of two vectors exceeds that of their lengths.
void FoldedColumns::RoundEmbeddings() {
  const size_t width = distinct_.width;
  joined_values_.Reshape(distinct_.rows, WordsOfHalves(width));
  joined_ids_.Reshape(distinct_.rows, width);
  embedding_scales_.clear();
  float largest_sum = 0;
  for (size_t column = 0; column < columns(); ++column) {
    const size_t first = starts_[column];
    const GridView own{embeddings_.row(first), CountOf(column), width, embeddings_.step()};
    const float length = LongestRow(own);
    const float factor = 1 / embedding_scales_.emplace_back(ScaleOfHalves(length));
    JoinHalves(own, Along::kColumns, WordsOfHalves(width), factor, joined_values_.row(first),
               joined_values_.step());
    JoinHalves(own, Along::kRows, WordsOfHalves(own.rows), factor, joined_ids_.row(first),
               joined_ids_.step());
    float longest = 0;
    for (size_t unit = 0; unit < units_; unit += strip()) {
      longest = LargerOrNan(longest, weights_.forward_lengths_[StripOfColumn(column, unit)]);
    }
    largest_sum += length * longest;
  }
  scale_ = ScaleOfHalves(largest_sum);
}

void FoldedColumns::MultiplyForth(size_t column, size_t unit, float* products) {
  const Grid& embeddings = has_halves() ? joined_values_ : embeddings_;
  FloatProduct product{
      .rows = CountOf(column),
      .depth = distinct_.width,
      .columns = strip(),
      .left = embeddings.row(starts_[column]),
      .left_row_step = embeddings.step(),
      .right = &weights_.forward_[StripOfColumn(column, unit) * distinct_.width * strip()],
      .right_step = strip(),
      .out = products,
      .out_step = strip()};
  if (!has_halves()) return MultiplyFloats(product);
  product.depth = WordsOfHalves(product.depth);
  product.out = wide_strips_.data();
  product.scale_of_halves = embedding_scales_[column] *
                            ScaleOfWeights(weights_.forward_lengths_[StripOfColumn(column, unit)]);
  MultiplyFloats(product);
  JoinHalves({product.out, product.rows, strip(), strip()}, Along::kColumns, kGridBlock, 1 / scale_,
             products, kGridBlock);
}

void FoldedColumns::Forward(const EmbeddedRows& group, uint32_t repeated, float* margins) {
  NumberIds(group, repeated);
  const size_t width = group.width;
  embeddings_.Reshape(distinct_.rows, width);
  linear_.resize(distinct_.rows);
  GatherEmbeddings(distinct_, embeddings_, linear_.data());
  for (size_t column = 0; column < columns(); ++column) {
    const uint32_t* const places = &places_[column * place_step()];
    for (size_t row = 0; row < rows_; ++row) margins[row] += linear_[places[row]];
  }

  row_strips_.resize(PadTo(strip(), units_) / strip() * rows_ * kGridBlock);
  strips_.resize((distinct_.rows + 1) * kGridBlock);
  if (has_halves()) {
    RoundEmbeddings();
    slope_sizes_.assign(PadTo(strip(), units_), 0.0F);
    wide_strips_.resize(rows_ * strip());
  }
  for (size_t unit = 0; unit < units_; unit += strip()) {
    for (size_t first = 0, end = 0; first < columns(); first = end) {
      end = EndOfBand(first);
      for (size_t column = first; column < end; ++column) {
        MultiplyForth(column, unit, &strips_[(starts_[column] - starts_[first]) * kGridBlock]);
      }
      AddStripsToRows(UsesOfBand(first, end, unit), /*adds=*/first > 0);
    }
  }
}

void FoldedColumns::WriteSums(size_t first, size_t count, Grid& sums) {
  for (size_t unit = 0; unit < units_; unit += strip()) {
    const GridView strips{RowStrips(unit) + first * kGridBlock, count, units_ - unit, kGridBlock};
    WidenStrips(weights_.words_, strips, scale_, &weights_.biases_[unit], sums.row(0) + unit,
                sums.step());
  }
}

void FoldedColumns::TakeSlopes(size_t first, GridView slopes) {
  for (size_t unit = 0; unit < units_; unit += strip()) {
    const GridView some{slopes.values + unit, slopes.rows, std::min(strip(), units_ - unit),
                        slopes.step};
    float* const strips = RowStrips(unit) + first * kGridBlock;
    if (has_halves()) {
      HoldSlopes(some, strips, &slope_sizes_[unit]);
      continue;
    }
    for (size_t row = 0; row < some.rows; ++row) {
      std::copy_n(some.row(row), kGridBlock, strips + row * kGridBlock);
    }
  }
}

void FoldedColumns::MultiplyBack(size_t column, size_t unit, const float* summed) {
  const size_t width = distinct_.width;
  const size_t padded = PadTo(kGridLanes, width);
  const size_t block = StripOfColumn(column, unit);
  const Grid& embeddings = has_halves() ? joined_ids_ : embeddings_;
  float* const gradients = &gradients_[block * width * strip()];
  FloatProduct by_weights{.rows = width,
                          .depth = CountOf(column),
                          .columns = strip(),
                          .left = embeddings.row(starts_[column]),
                          .left_depth_step = embeddings.step(),
                          .right = summed,
                          .right_step = strip(),
                          .start = has_gradients_ ? gradients : nullptr,
                          .start_step = strip(),
                          .out = gradients,
                          .out_step = strip()};
  float* const slopes = slopes_.row(starts_[column]);
  FloatProduct by_embeddings{.rows = CountOf(column),
                             .depth = std::min(kGridBlock, units_ - unit),
                             .columns = width,
                             .left = summed,
                             .left_row_step = kGridBlock,
                             .right = &weights_.backward_[block * strip() * padded],
                             .right_step = padded,
                             .start = unit > 0 ? slopes : nullptr,
                             .start_step = slopes_.step(),
                             .out = slopes,
                             .out_step = slopes_.step()};
  if (has_halves()) {
    JoinStrips(summed, CountOf(column), wide_strips_.data());
    by_weights.depth = WordsOfHalves(CountOf(column));
    by_weights.right = wide_strips_.data();
    by_weights.scale_of_halves = scale_ * embedding_scales_[column];
    by_embeddings.scale_of_halves = scale_ * ScaleOfWeights(weights_.backward_lengths_[block]);
  }
  MultiplyFloats(by_weights);
  MultiplyFloats(by_embeddings);
}

void FoldedColumns::Backward(const float* margin_slopes, uint32_t repeated, float* id_sums) {
  const size_t width = distinct_.width;
  slopes_.Reshape(distinct_.rows, width);
  gradients_.resize(weights_.forward_.size());
  for (size_t unit = 0; unit < units_; unit += strip()) {
    if (has_halves()) {
      const float* const sizes = &slope_sizes_[unit];
      scale_ = ScaleOfHalves(std::accumulate(sizes, sizes + strip(), 0.0F, LargerOrNan));
      RoundHeldSlopes(RowStrips(unit), rows_, 1 / scale_);
    }
    for (size_t first = 0, end = 0; first < columns(); first = end) {
      end = EndOfBand(first);
      std::fill_n(strips_.data(), (starts_[end] - starts_[first]) * kGridBlock, 0.0F);
      AddRowsToStrips(UsesOfBand(first, end, unit));
      for (size_t column = first; column < end; ++column) {
        MultiplyBack(column, unit, &strips_[(starts_[column] - starts_[first]) * kGridBlock]);
      }
    }
  }
  has_gradients_ = true;

  std::ranges::fill(linear_, 0.0F);
  for (size_t row = 0; row < rows_; ++row) {
    const float slope = margin_slopes[row];
    for (size_t i = row; i < places_.size(); i += place_step()) linear_[places_[i]] += slope;
  }
  ScatterSlopes(distinct_, slopes_.First(distinct_.rows, width), linear_.data(), repeated, id_sums);
}

void FoldedColumns::AddGradients(size_t input, float* sums) const {
  for (size_t unit = 0; unit < units_; unit += strip()) {
    const float* const some = &gradients_[unit * inputs() + input * strip()];
    AddFloats({some, std::min(strip(), units_ - unit)}, sums + unit);
  }
}

}  // namespace nightjar
