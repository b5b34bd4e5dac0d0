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

void FeatureLister::Append(const Rows& rows, size_t first_row, std::vector<Feature>& features,
                           std::vector<ItemUse>& uses) {
  const Rows& distinct = scaler_.Scale(rows);
  auto row = static_cast<uint32_t>(first_row);
  for (size_t begin = 0; const size_t end : distinct.row_ends) {
    const auto items = std::span(distinct.features).subspan(begin, end - begin);
    for (List& list : lists_) list.items = 0;
    for (const Feature item : items) {
      if (List* list = ListOf(item)) ++list->items;
    }
    // A list's items together are as loud as one category, however many there are.
    for (const Feature item : items) {
      const List* list = ListOf(item);
      if (list == nullptr) continue;
      features.push_back(item);
      uses.push_back({row, list->column, 1 / std::sqrt(list->items)});
    }
    begin = end;
    ++row;
  }
}

std::span<const ItemUse> UsesOfRows(std::span<const ItemUse> uses, size_t first_row, size_t count) {
  return {std::ranges::lower_bound(uses, first_row, {}, &ItemUse::row),
          std::ranges::lower_bound(uses, first_row + count, {}, &ItemUse::row)};
}

}  // namespace nightjar
