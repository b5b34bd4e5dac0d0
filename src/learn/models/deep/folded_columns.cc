#include "learn/models/deep/folded_columns.h"

#include "learn/models/deep/network.h"
#include "learn/models/deep/strip_sums.h"

namespace nightjar {

void FoldedWeights::LoadForward(ListedRows weights, std::span<const float> biases) {
  biases_.resize(PadTo(kGridBlock, biases.size()), 0.0F);
  std::ranges::copy(biases, biases_.begin());
  forward_.resize(PadTo(kGridBlock, weights.columns) * weights.rows.size());
  for (size_t input = 0; input < weights.rows.size(); ++input) {
    for (size_t unit = 0; unit < weights.columns; unit += kGridBlock) {
      float* const to = &forward_[unit * weights.rows.size() + input * kGridBlock];
      const size_t count = std::min(kGridBlock, weights.columns - unit);
      std::fill(std::copy_n(weights.rows[input] + unit, count, to), to + kGridBlock, 0.0F);
    }
  }
}

void FoldedWeights::LoadBackward(ListedRows weights, size_t width) {
  const size_t step = PadTo(kGridLanes, width);
  const size_t columns = weights.rows.size() / width;
  backward_.resize(PadTo(kGridBlock, weights.columns) * columns * step, 0.0F);
  std::vector<const float*> strip(width);
  for (size_t column = 0; column < columns; ++column) {
    for (size_t unit = 0; unit < weights.columns; unit += kGridBlock) {
      for (size_t i = 0; i < width; ++i) strip[i] = weights.rows[column * width + i] + unit;
      TransposeFloats({strip, std::min(kGridBlock, weights.columns - unit)},
                      &backward_[(unit * columns + column * kGridBlock) * step], step);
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

  sums_.Reshape(rows_, units_);
  strips_.resize(distinct_.rows * kGridBlock);
  for (size_t unit = 0; unit < units_; unit += kGridBlock) {
    GridView start{.values = &weights_.biases_[unit]};
    for (size_t first = 0, end = 0; first < columns(); first = end) {
      end = EndOfBand(first);
      for (size_t column = first; column < end; ++column) {
        MultiplyFloats({.rows = starts_[column + 1] - starts_[column],
                        .depth = width,
                        .columns = kGridBlock,
                        .left = embeddings_.row(starts_[column]),
                        .left_row_step = embeddings_.step(),
                        .right = &weights_.forward_[unit * inputs() + column * width * kGridBlock],
                        .right_step = kGridBlock,
                        .out = &strips_[(starts_[column] - starts_[first]) * kGridBlock],
                        .out_step = kGridBlock});
      }
      AddStripsToRows({rows_, end - first, &places_[first * place_step()], place_step(),
                       starts_[first], strips_.data()},
                      start, sums_.row(0) + unit, sums_.step());
      start = {.values = sums_.row(0) + unit, .step = sums_.step()};
    }
  }
}

void FoldedColumns::Backward(const float* margin_slopes, uint32_t repeated, float* id_sums) {
  const size_t width = distinct_.width;
  const size_t padded = PadTo(kGridLanes, width);
  slopes_.Reshape(distinct_.rows, width);
  gradients_.resize(weights_.forward_.size());
  for (size_t unit = 0; unit < units_; unit += kGridBlock) {
    for (size_t first = 0, end = 0; first < columns(); first = end) {
      end = EndOfBand(first);
      std::fill_n(strips_.data(), (starts_[end] - starts_[first]) * kGridBlock, 0.0F);
      AddRowsToStrips({rows_, end - first, &places_[first * place_step()], place_step(),
                       starts_[first], strips_.data()},
                      {.values = sums_.row(0) + unit, .step = sums_.step()});
      for (size_t column = first; column < end; ++column) {
        const size_t count = starts_[column + 1] - starts_[column];
        const float* const summed = &strips_[(starts_[column] - starts_[first]) * kGridBlock];
        float* const gradients = &gradients_[unit * inputs() + column * width * kGridBlock];
        MultiplyFloats({.rows = width,
                        .depth = count,
                        .columns = kGridBlock,
                        .left = embeddings_.row(starts_[column]),
                        .left_depth_step = embeddings_.step(),
                        .right = summed,
                        .right_step = kGridBlock,
                        .start = has_gradients_ ? gradients : nullptr,
                        .start_step = kGridBlock,
                        .out = gradients,
                        .out_step = kGridBlock});
        float* const slopes = slopes_.row(starts_[column]);
        MultiplyFloats(
            {.rows = count,
             .depth = std::min(kGridBlock, units_ - unit),
             .columns = width,
             .left = summed,
             .left_row_step = kGridBlock,
             .right = &weights_.backward_[(unit * columns() + column * kGridBlock) * padded],
             .right_step = padded,
             .start = unit > 0 ? slopes : nullptr,
             .start_step = slopes_.step(),
             .out = slopes,
             .out_step = slopes_.step()});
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
  for (size_t unit = 0; unit < units_; unit += kGridBlock) {
    const float* const strip = &gradients_[unit * inputs() + input * kGridBlock];
    AddFloats({strip, std::min(kGridBlock, units_ - unit)}, sums + unit);
  }
}

}  // namespace nightjar
