// The features that a row has besides one for each column, and which input each one feeds.
#pragma once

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

  std::vector<List> lists_;
  ValueScaler scaler_;
};

}  // namespace nightjar
