// The features whose embeddings a row uses, and which input each one feeds.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "learn/models/value_scales.h"

namespace nightjar {

// One item of one row's list. Its embedding and its linear weight count `share` times, and add to
// those of the column's own feature, which is the list's length.
struct ItemUse {
  uint32_t row;
  uint32_t column;
  float share;
};

// The uses of `count` rows from `first_row` on.
std::span<const ItemUse> UsesOfRows(std::span<const ItemUse> uses, size_t first_row, size_t count);

class FeatureLister {
 public:
  explicit FeatureLister(const pb::InputSpec& input);

  size_t columns() const { return tables_.size(); }
  bool HasItems(size_t column) const {
    return is_libsvm_ || std::ranges::count(lists_, column, &List::column) > 0;
  }
  // A column's own feature in `count` rows from `first` on. Valid until the next call.
  std::span<const Feature> Column(const Rows& rows, size_t column, size_t first, size_t count);
  Feature InTable(size_t column, Feature feature) const;
  // Appends each row's distinct items. `uses` number the rows from `first_row` on.
  void Append(const Rows& rows, size_t first_row, std::vector<Feature>& features,
              std::vector<ItemUse>& uses);

 private:
  struct List {
    uint16_t tag;
    uint32_t column;
    float items = 0;  // In the row at hand.
  };

  List* ListOf(Feature item);

  bool is_libsvm_;
  std::vector<std::optional<uint64_t>> tables_;  // By column: the seed of a table that it shares.
  std::vector<List> lists_;
  std::vector<Feature> column_;
  ValueScaler scaler_;
};

}  // namespace nightjar
