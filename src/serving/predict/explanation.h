// One prediction, divided among the row's columns and values.
#pragma once

#include "data/input/encode/column_encoder.h"
#include "serving/predict/scorer.h"

namespace nightjar {

// What one value adds to a row's log odds or rating.
struct ValueEffect {
  std::string column;  // For LIBSVM, the index. Empty for the bias.
  std::string value;
  float effect = 0;
};

// The bias, and then the largest effects first. Together they make the row's score.
using Explanation = std::vector<ValueEffect>;

// `encoders` are the model's, and `text_of` gives the value that one of them read, by its index.
absl::StatusOr<Explanation> ExplainRow(Scorer& scorer, std::span<const ColumnEncoder> encoders,
                                       const Rows& rows, size_t row,
                                       absl::FunctionRef<std::string_view(size_t)> text_of);

}  // namespace nightjar
