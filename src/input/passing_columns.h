// Finds the columns whose values pass with time: a date, a batch's number, a counter. What such a
// column learnt would be a part of the bias, which the next day's rows then lack.
#pragma once

#include "input/column_names.h"
#include "input/column_types.h"
#include "input/text_sample.h"

namespace nightjar {

struct SampleOrder {
  bool by_time = false;  // So a column in which each value has one stretch is no sort key.
  bool heads_only = false;
};

SampleOrder OrderOf(const TextSample& sample, const Names& columns);

struct Passing {
  bool is_passing = false;
  std::vector<uint64_t> runs;  // For the next night to compare with.
};

// Input that is sorted by a useful column looks the same within one night, so it takes a second
// sign: the name, the order of time, or last night's values. Those are in `encoding`.
Passing JudgePassing(const ColumnSample& column, const pb::ColumnEncoding& encoding,
                     SampleOrder order);

}  // namespace nightjar
