// Which features a row has, and which of the network's inputs each one feeds.
#pragma once

#include <vector>

#include "learn/models/value_scales.h"

namespace nightjar {

// One feature of one row. Its embedding and its linear weight count `share` times, and the network
// gets the sum of a column's embeddings.
struct FeatureUse {
  uint32_t row;
  uint32_t column;
  float share;
};

// A list's column holds its length and its distinct items.
class FeatureLister {
 public:
  explicit FeatureLister(const pb::InputSpec& input);

  // `rows` must outlive the calls of Append.
  void Begin(const Rows& rows);
  // Appends the features of one of those rows, which `uses` calls `number`.
  void Append(size_t row, uint32_t number, std::vector<Feature>& features,
              std::vector<FeatureUse>& uses);

 private:
  struct List {
    uint16_t tag;
    uint32_t column;
    float items = 0;  // In the row at hand.
  };

  List* ListOf(Feature item);

  std::vector<List> lists_;
  ValueScaler scaler_;
  const Rows* rows_ = nullptr;
  const Rows* items_ = nullptr;
};

}  // namespace nightjar
