// Divides labelled records by the values of some columns.
#pragma once

#include "data/input/encode/column_names.h"
#include "serving/predict/scored_records.h"

namespace nightjar {

struct RecordSlice {
  Names values;                   // One for each column. A bucket of numbers is "LEAST..MOST".
  std::vector<uint32_t> records;  // In order.
};

// A slice for each combination of values that a sound record has. They are sorted by value, with
// day_2 before day_10. A column that the model reads as a number, and that has over 32 of them, is
// cut into ten buckets of about equally many records. Refuses over a million slices.
absl::StatusOr<std::vector<RecordSlice>> SliceRecords(const ScoredData& data, const Names& columns);

}  // namespace nightjar
