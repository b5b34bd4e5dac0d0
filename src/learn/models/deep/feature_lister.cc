#include "learn/models/deep/feature_lister.h"

#include <cmath>

#include "data/input/encode/feature_hash.h"
#include "learn/models/deep/layout.h"

namespace nightjar {

FeatureLister::FeatureLister(const pb::InputSpec& input)
    : is_libsvm_(input.format() == pb::InputSpec::LIBSVM),
      tables_(InputColumns(input)),
      scaler_(input) {
  for (int column = 0; !is_libsvm_ && column < input.encodings_size(); ++column) {
    const std::string& table = input.encodings(column).table();
    if (!table.empty()) tables_[column] = ColumnSeed(table);
    if (!input.encodings(column).tags_items()) continue;
    lists_.push_back(
        {TagOfColumn(ColumnSeed(input.columns(column))), static_cast<uint32_t>(column)});
  }
}

FeatureLister::List* FeatureLister::ListOf(Feature item) {
  const auto found = std::ranges::find(lists_, TagOfItem(item), &List::tag);
  return found == lists_.end() ? nullptr : &*found;
}

// Equal values of a shared table differ only in their columns' tags, so all get the table's tag.
Feature FeatureLister::InTable(size_t column, Feature feature) const {
  const std::optional<uint64_t>& table = tables_[column];
  return table ? TagItem(*table, feature) : feature;
}

std::span<const Feature> FeatureLister::Column(const Rows& rows, size_t column, size_t first,
                                               size_t count) {
  column_.clear();
  if (is_libsvm_) {
    const uint64_t seed = Mix64(ColumnSeed(kLibsvmColumn));
    for (size_t row = first; row < first + count; ++row) {
      const auto begin = rows.values.begin() + (row == 0 ? 0 : rows.row_ends[row - 1]);
      const auto end = rows.values.begin() + rows.row_ends[row];
      const auto length = end - begin - std::count(begin, end, 0.0F);
      column_.push_back(HashNumber(seed, static_cast<double>(length)));
    }
    return column_;
  }
  const auto own = std::span(rows.columns[column]).subspan(first, count);
  if (!tables_[column] || HasItems(column)) return own;
  for (const Feature feature : own) column_.push_back(InTable(column, feature));
  return column_;
}

void FeatureLister::Append(const Rows& rows, size_t first_row, std::vector<Feature>& features,
                           std::vector<ItemUse>& uses) {
  if (!is_libsvm_ && lists_.empty()) return;  // Any entries are those of vectors.
  const Rows& distinct = scaler_.Scale(rows);
  auto row = static_cast<uint32_t>(first_row);
  if (is_libsvm_) {
    for (size_t entry = 0; const size_t end : distinct.row_ends) {
      for (; entry < end; ++entry) uses.push_back({row, 0, distinct.values[entry]});
      ++row;
    }
    features.insert(features.end(), distinct.features.begin(), distinct.features.end());
    return;
  }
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
      features.push_back(InTable(list->column, item));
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
