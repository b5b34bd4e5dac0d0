#include "learn/models/deep/step_features.h"

#include <numeric>

namespace nightjar {

StepFeatures::StepFeatures(const pb::InputSpec& input)
    : lister_(input), groups_(lister_.columns() + 1), places_(lister_.columns()) {
  std::iota(places_.begin(), places_.end(), 0);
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
    groups_.Add(column, lister_.Column(rows, column, 0, rows.size()));
  }
  lister_.Append(rows, rows_, groups_.features(lister_.columns()), items_);
  rows_ += rows.size();
}

void StepFeatures::FoldColumns(size_t rows, float repeats) {
  rows = std::min(rows, rows_);
  folded_ = 0;
  for (size_t column = 0; column < places_.size(); ++column) {
    const auto distinct = static_cast<float>(groups_.DistinctAmongFirst(column, rows));
    const bool folds = !lister_.HasItems(column) && distinct * repeats < static_cast<float>(rows);
    places_[column] = folds ? places_.size() - ++folded_ : column - folded_;
  }
}

void StepFeatures::Seal(uint32_t often, uint32_t often_for_numbers, Crew* crew) {
  ids_.resize(places_.size() * column_step() + items_.size());
  const auto ids_of = [this](size_t group) {
    return ids_.data() + (group < places_.size() ? places_[group] : group) * column_step();
  };
  groups_.Seal(often, often_for_numbers, ids_of, crew);
  for (ItemUse& item : items_) item.column = places_[item.column];
}

void StepFeatures::VisitUses(size_t row, absl::FunctionRef<void(IdUse)> visit) const {
  for (size_t column = 0; column < places_.size(); ++column)
    visit({column, ColumnIds(column)[row]});
  const EmbeddedRows own = Unfolded().Part(row, 1);
  for (const uint32_t* id = own.item_ids; const ItemUse item : own.items) {
    const size_t column = std::ranges::find(places_, item.column) - places_.begin();
    visit({column, *id++, item.share});
  }
}

EmbeddedRows StepFeatures::Unfolded() const {
  return {.rows = rows_,
          .columns = places_.size() - folded_,
          .ids = ids_.data(),
          .column_step = column_step(),
          .items = items_,
          .item_ids = ids_.data() + places_.size() * column_step()};
}

EmbeddedRows StepFeatures::Folded() const {
  return {.rows = rows_,
          .columns = folded_,
          .ids = ids_.data() + (places_.size() - folded_) * column_step(),
          .column_step = column_step()};
}

}  // namespace nightjar
