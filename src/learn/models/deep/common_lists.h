// Finds the lists that all rows of a batch have in common, such as the history of a user whose
// candidates are ranked. Scoring then looks up their items only for the first row.
#pragma once

#include <absl/functional/function_ref.h>

#include "learn/models/deep/feature_lister.h"

namespace nightjar {

class CommonLists {
 public:
  // Takes the `count` rows from `first` on. `items` has one for each of `uses`. A list is common
  // only if `has_one_length` too, since a row's vector includes the embedding of that length.
  void Find(std::span<const ItemUse> uses, std::span<const Feature> items, size_t first,
            size_t count, size_t columns, absl::FunctionRef<bool(size_t column)> has_one_length) {
    uses_ = UsesOfRows(uses, first, count);
    items_ = items.subspan(uses_.data() - uses.data(), uses_.size());
    differs_.assign(columns, 0);
    if (uses_.empty()) return;
    lists_.resize(columns);
    for (List& list : lists_) list.Reset(first);
    for (size_t i = 0; i < uses_.size(); ++i) {
      const ItemUse use = uses_[i];
      List& list = lists_[use.column];
      if (use.row == first) list.items.emplace_back(items_[i], use.share);
      if (differs_[use.column] != 0 || use.row == first) continue;
      differs_[use.column] = list.Repeats(use, items_[i]) ? 0 : 1;
    }
    bool has_common = false;
    for (size_t column = 0; column < columns; ++column) {
      const List& list = lists_[column];
      if (list.items.empty() || differs_[column] != 0) continue;
      const bool is_common = list.repeated_rows == count - 1 && has_one_length(column);
      differs_[column] = is_common ? 0 : 1;
      has_common |= is_common;
    }
    if (has_common && count > 1) DropRepeats(first);
  }

  // Whether the column has items, and not the same in every row.
  bool Differs(size_t column) const { return differs_[column] != 0; }
  // Those of the first row, and those of the columns that differ.
  std::span<const ItemUse> uses() const { return uses_; }
  std::span<const Feature> items() const { return items_; }

 private:
  // One column's list in the first row, and how far the later rows have repeated it.
  struct List {
    void Reset(size_t first) {
      items.clear();
      first_row = first;
      repeated_rows = next_item = 0;
    }
    bool Repeats(ItemUse use, Feature item) {
      if (items.empty() || use.row != first_row + repeated_rows + 1) return false;
      if (items[next_item] != std::pair(item, use.share)) return false;
      if (++next_item == items.size()) {
        next_item = 0;
        ++repeated_rows;
      }
      return true;
    }

    std::vector<std::pair<Feature, float>> items;  // With their shares.
    size_t first_row = 0;
    size_t repeated_rows = 0;
    size_t next_item = 0;
  };

  void DropRepeats(size_t first) {
    kept_uses_.clear();
    kept_items_.clear();
    for (size_t i = 0; i < uses_.size(); ++i) {
      if (uses_[i].row != first && !Differs(uses_[i].column)) continue;
      kept_uses_.push_back(uses_[i]);
      kept_items_.push_back(items_[i]);
    }
    uses_ = kept_uses_;
    items_ = kept_items_;
  }

  std::vector<List> lists_;  // These two by column.
  std::vector<uint8_t> differs_;
  std::span<const ItemUse> uses_;
  std::span<const Feature> items_;
  std::vector<ItemUse> kept_uses_;
  std::vector<Feature> kept_items_;
};

}  // namespace nightjar
