// The first layer, for columns in which many rows share an id.
//
// A column adds its embedding times its rows of the layer to a row's sums. That product is the same
// wherever the id is, so it is taken once for a group of rows, and each row only adds it. On the
// way back, the rows' slopes are added up by id before they are multiplied. The results are those
// of the plain product, to rounding. See journal/folded-columns.md and journal/whole-numbers.md.
#pragma once

#include "learn/models/deep/embedded_rows.h"
#include "learn/models/deep/multiply.h"

namespace nightjar {

// The folded columns' rows of the layer, in strips of as many units as a strip of `words` has.
class FoldedWeights {
 public:
  explicit FoldedWeights(StripWords words) : words_(words) {}

  // Each column has `width` rows. Two threads may call one of these each.
  void LoadForward(ListedRows weights, size_t width, std::span<const float> biases);
  void LoadBackward(ListedRows weights, size_t width);

 private:
  friend class FoldedColumns;

  size_t strip() const { return UnitsOfStrip(words_); }

  StripWords words_;
  PlainVector<float> biases_;
  PlainVector<float> forward_;   // By strip, input and unit.
  PlainVector<float> backward_;  // By strip, column, unit and place in the padded embedding.
  // For halves, a column's rows in each strip of those two are joined. These are by strip and
  // column: the greatest length of the weights that one product adds up, which sets their scale.
  std::vector<float> forward_lengths_;
  std::vector<float> backward_lengths_;
};

// One thread's work on them, a group of rows at a time.
class FoldedColumns {
 public:
  // More rows would share more ids, but their sums would leave the cache.
  static constexpr size_t kMostRows = 1536;

  FoldedColumns(const FoldedWeights& weights, size_t units) : weights_(weights), units_(units) {}

  // Sums up the columns' products for each row, and adds their linear weights to the margins. The
  // ids from `repeated` on occur once, and `group` has no items.
  void Forward(const EmbeddedRows& group, uint32_t repeated, float* margins);
  // Writes some rows of those sums, with the biases.
  void WriteSums(size_t first, size_t count, Grid& sums);
  // Replaces rows of them, from `first` on, with the derivatives by them.
  void TakeSlopes(size_t first, GridView slopes);
  // Once all rows have their slopes: adds to the layer's gradients, and treats the embeddings as
  // ScatterSlopes does.
  void Backward(const float* margin_slopes, uint32_t repeated, float* id_sums);

  void ClearGradients() { has_gradients_ = false; }
  void AddGradients(size_t input, float* sums) const;

 private:
  void NumberIds(const EmbeddedRows& group, uint32_t repeated);
  size_t columns() const { return starts_.size() - 1; }
  size_t inputs() const { return columns() * distinct_.width; }
  size_t place_step() const { return PadTo(kGridBlock, rows_) + kGridLanes; }
  size_t strip() const { return weights_.strip(); }
  bool has_halves() const { return weights_.words_ == StripWords::kHalves; }
  size_t EndOfBand(size_t first_column) const;
  float* RowStrips(size_t unit) { return &row_strips_[unit / strip() * rows_ * kGridBlock]; }
  StripUses UsesOfBand(size_t first_column, size_t end_column, size_t unit);
  size_t CountOf(size_t column) const { return starts_[column + 1] - starts_[column]; }
  size_t StripOfColumn(size_t column, size_t unit) const {
    return unit / strip() * columns() + column;
  }
  void RoundEmbeddings();
  // Both work on a strip for each of the column's ids.
  void MultiplyForth(size_t column, size_t unit, float* products);
  void MultiplyBack(size_t column, size_t unit, const float* summed);

  const FoldedWeights& weights_;
  size_t units_;
  size_t rows_ = 0;
  std::vector<uint32_t> marks_;   // By id: zeros, but for 1 + its place while a group is numbered.
  PlainVector<uint32_t> ids_;     // The group's distinct ids, column after column.
  std::vector<uint32_t> starts_;  // Each column's first place among them, and then their number.
  PlainVector<uint32_t> places_;  // Of each row's id, at column * place_step() + row.
  EmbeddedRows distinct_;         // `ids_` as one long column.
  Grid embeddings_;               // These three are by place.
  Grid slopes_;
  std::vector<float> linear_;      // The weight, and then its slope.
  PlainVector<float> strips_;      // For a band's places: a strip of products, or of summed slopes.
  PlainVector<float> row_strips_;  // By strip and row: the sums, and then their slopes.
  PlainVector<float> gradients_;   // As FoldedWeights::forward_ has floats.
  bool has_gradients_ = false;

  // The rest is for halves.
  std::vector<float> embedding_scales_;  // By column.
  Grid joined_values_;                   // `embeddings_` joined along its columns, and its rows.
  Grid joined_ids_;
  float scale_ = 0;                 // Of the sums, and then of one strip's slopes.
  PlainVector<float> slope_sizes_;  // By unit: the sum of the slopes' magnitudes.
  PlainVector<float> wide_strips_;  // One column's strips, with a word for each unit.
};

}  // namespace nightjar
