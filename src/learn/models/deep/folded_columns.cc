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

}  // namespace

void FoldedWeights::LoadForward(ListedRows weights, size_t width, std::span<const float> biases) {
  const size_t inputs = weights.rows.size();
  biases_.resize(PadTo(strip(), biases.size()), 0.0F);
  std::ranges::copy(biases, biases_.begin());
  forward_.resize(biases_.size() * inputs);
  longest_.assign(inputs / width, 0);
  for (size_t unit = 0; unit < weights.columns; unit += strip()) {
    float* const rows = &forward_[unit * inputs];
    const size_t count = std::min(strip(), weights.columns - unit);
    for (size_t input = 0; input < inputs; ++input) {
      float* const to = rows + input * strip();
      std::fill(std::copy_n(weights.rows[input] + unit, count, to), to + strip(), 0.0F);
      if (words_ == StripWords::kFloats || (input + 1) % width != 0) continue;
      float& longest = longest_[input / width];
      longest =
          LargerOrNan(longest, LongestColumn({to - (width - 1) * strip(), width, count, strip()}));
    }
  }
}

void FoldedWeights::LoadBackward(ListedRows weights, size_t width) {
  const size_t step = PadTo(kGridLanes, width);
  const size_t columns = weights.rows.size() / width;
  backward_.resize(PadTo(strip(), weights.columns) * columns * step, 0.0F);
  std::vector<const float*> rows(width);
  for (size_t column = 0; column < columns; ++column) {
    for (size_t unit = 0; unit < weights.columns; unit += strip()) {
      for (size_t i = 0; i < width; ++i) rows[i] = weights.rows[column * width + i] + unit;
      TransposeFloats({rows, std::min(strip(), weights.columns - unit)},
                      &backward_[(unit * columns + column * strip()) * step], step);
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

// No product of two vectors exceeds that of their lengths.
float FoldedColumns::LargestSum() const {
  float sum = 0;
  for (size_t column = 0; column < columns(); ++column) {
    sum += weights_.longest_[column] *
           LongestRow({embeddings_.row(starts_[column]), starts_[column + 1] - starts_[column],
                       distinct_.width, embeddings_.step()});
  }
  return sum;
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
  strips_.resize(distinct_.rows * kGridBlock);
  if (has_halves()) {
    scale_ = ScaleOfHalves(LargestSum());
    slope_sizes_.assign(PadTo(strip(), units_), 0.0F);
    wide_strips_.resize(rows_ * strip());
  }
  for (size_t unit = 0; unit < units_; unit += strip()) {
    for (size_t first = 0, end = 0; first < columns(); first = end) {
      end = EndOfBand(first);
      for (size_t column = first; column < end; ++column) {
        const size_t count = starts_[column + 1] - starts_[column];
        float* const products = &strips_[(starts_[column] - starts_[first]) * kGridBlock];
        MultiplyFloats({.rows = count,
                        .depth = width,
                        .columns = strip(),
                        .left = embeddings_.row(starts_[column]),
                        .left_row_step = embeddings_.step(),
                        .right = &weights_.forward_[unit * inputs() + column * width * strip()],
                        .right_step = strip(),
                        .out = has_halves() ? wide_strips_.data() : products,
                        .out_step = strip()});
        if (!has_halves()) continue;
        NarrowToHalves({wide_strips_.data(), count, strip(), strip()}, 1 / scale_, products);
      }
      AddStripsToRows(UsesOfBand(first, end, unit), /*adds=*/first > 0);
    }
  }
}

GridView FoldedColumns::Sums(size_t first, size_t count) {
  sums_.Reshape(count, PadTo(strip(), units_));
  for (size_t unit = 0; unit < units_; unit += strip()) {
    const float* const strips = RowStrips(unit) + first * kGridBlock;
    WidenStrips(weights_.words_, {strips, count, strip(), kGridBlock}, scale_,
                &weights_.biases_[unit], sums_.row(0) + unit, sums_.step());
  }
  return sums_.First(count, units_);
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

// `summed` has a strip of floats for each of the column's ids.
void FoldedColumns::MultiplyBack(size_t column, size_t unit, const float* summed) {
  const size_t width = distinct_.width;
  const size_t padded = PadTo(kGridLanes, width);
  const size_t count = starts_[column + 1] - starts_[column];
  float* const gradients = &gradients_[unit * inputs() + column * width * strip()];
  MultiplyFloats({.rows = width,
                  .depth = count,
                  .columns = strip(),
                  .left = embeddings_.row(starts_[column]),
                  .left_depth_step = embeddings_.step(),
                  .right = summed,
                  .right_step = strip(),
                  .start = has_gradients_ ? gradients : nullptr,
                  .start_step = strip(),
                  .out = gradients,
                  .out_step = strip()});
  float* const slopes = slopes_.row(starts_[column]);
  MultiplyFloats({.rows = count,
                  .depth = std::min(strip(), units_ - unit),
                  .columns = width,
                  .left = summed,
                  .left_row_step = strip(),
                  .right = &weights_.backward_[(unit * columns() + column * strip()) * padded],
                  .right_step = padded,
                  .start = unit > 0 ? slopes : nullptr,
                  .start_step = slopes_.step(),
                  .out = slopes,
                  .out_step = slopes_.step()});
}

void FoldedColumns::Backward(const float* margin_slopes, uint32_t repeated, float* id_sums) {
  alignas(64) static constexpr float kZeros[UnitsOfStrip(StripWords::kHalves)] = {};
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
        const float* summed = &strips_[(starts_[column] - starts_[first]) * kGridBlock];
        if (has_halves()) {
          WidenStrips(StripWords::kHalves,
                      {summed, starts_[column + 1] - starts_[column], strip(), kGridBlock}, scale_,
                      kZeros, wide_strips_.data(), strip());
          summed = wide_strips_.data();
        }
        MultiplyBack(column, unit, summed);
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
