#include "learn/models/deep/feature_lister.h"

#include <cmath>

#include "data/input/encode/feature_hash.h"

namespace nightjar {

FeatureLister::FeatureLister(const pb::InputSpec& input) : scaler_(input) {
  for (int column = 0; column < input.encodings_size(); ++column) {
    if (!input.encodings(column).tags_items()) continue;
    lists_.push_back(
        {TagOfColumn(ColumnSeed(input.columns(column))), static_cast<uint32_t>(column)});
  }
}

FeatureLister::List* FeatureLister::ListOf(Feature item) {
  const auto found = std::ranges::find(lists_, TagOfItem(item), &List::tag);
  return found == lists_.end() ? nullptr : &*found;
}

void FeatureLister::Begin(const Rows& rows) {
  rows_ = &rows;
  items_ = &scaler_.Scale(rows);
}

void FeatureLister::Append(size_t row, uint32_t number, std::vector<Feature>& features,
                           std::vector<FeatureUse>& uses) {
  for (uint32_t column = 0; column < rows_->columns.size(); ++column) {
    features.push_back(rows_->columns[column][row]);
    uses.push_back({number, column, 1});
  }
  if (items_->row_ends.empty()) return;
  const size_t begin = row == 0 ? 0 : items_->row_ends[row - 1];
  const auto items = std::span(items_->features).subspan(begin, items_->row_ends[row] - begin);
  for (List& list : lists_) list.items = 0;
  for (const Feature item : items) {
    if (List* list = ListOf(item)) ++list->items;
  }
  // A list's items together are as loud as one category, however many there are.
  for (const Feature item : items) {
    const List* list = ListOf(item);
    if (list == nullptr) continue;
    features.push_back(item);
    uses.push_back({number, list->column, 1 / std::sqrt(list->items)});
  }
}

}  // namespace nightjar
