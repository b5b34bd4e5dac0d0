#include "learn/models/deep/step_features.h"

namespace nightjar {

StepFeatures::StepFeatures(const pb::InputSpec& input)
    : lister_(input), groups_(lister_.columns() + 1) {
  for (int column = 0; column < input.encodings_size(); ++column) {
    if (input.encodings(column).octave_bits() > 0) groups_.MarkAsNumbers(column);
  }
}

void StepFeatures::Clear() {
  rows_ = 0;
  groups_.Clear();
  items_.clear();
}

void StepFeatures::Add(const Rows& rows) {
  if (rows.size() == 0) return;
  for (size_t column = 0; column < lister_.columns(); ++column) {
    std::vector<Feature>& features = groups_.features(column);
    const std::span<const Feature> added = lister_.Column(rows, column, 0, rows.size());
    features.insert(features.end(), added.begin(), added.end());
  }
  lister_.Append(rows, rows_, groups_.features(lister_.columns()), items_);
  rows_ += rows.size();
}

void StepFeatures::Seal(uint32_t often, uint32_t often_for_numbers) {
  ids_.resize((groups_.size() - 1) * column_step() + items_.size());
  groups_.Seal(often, often_for_numbers,
               [this](size_t group) { return ids_.data() + group * column_step(); });
}

EmbeddedRows StepFeatures::OfRows(size_t first_row, size_t count) const {
  const size_t columns = groups_.size() - 1;
  const std::span<const ItemUse> items = UsesOfRows(items_, first_row, count);
  return {.first_row = first_row,
          .rows = count,
          .columns = columns,
          .ids = ids_.data() + first_row,
          .column_step = column_step(),
          .items = items,
          .item_ids = ids_.data() + columns * column_step() + (items.data() - items_.data())};
}

}  // namespace nightjar
