// Finds input that cannot be trained in file order, because it is sorted by something other than
// time. It goes by values alone, never by a column's name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "data/input/encode/column_encoder.h"
#include "data/input/plan/survey.h"

namespace nightjar {

// Whether the rows are grouped: at half of the sampled places or more, the average row has a
// feature that is common there and absent from some other place. Dates, times and counters do not
// count. Rows that are sorted by their chance of a click, as by an earlier model's score, are
// grouped too: in file order the bias would follow that chance, and leave the weights nothing.
absl::StatusOr<bool> IsGrouped(const InputSurvey& input);

// Whether most archives or row groups have other features early than late. Those cannot be mixed
// by reading them side by side from their starts.
absl::StatusOr<bool> ArePartsSorted(const InputSurvey& input);

// Whether the input has an hour column, as HoursByFeature defines it.
absl::StatusOr<bool> HasTimeOfDay(const InputSurvey& input);

// How time passes in file order.
struct TimeOrder {
  double rounds = 0;    // Of the hours, if they follow file order. Over 20 are undercounted.
  size_t weekdays = 0;  // Of a date that follows file order, as an ad's date does not.
  std::vector<double> day_starts;  // About where that date changes, as shares of the input.
};
absl::StatusOr<TimeOrder> FindTimeOrder(const InputSurvey& input);

// The hour of the day that each of a column's features would stand for. A column is an hour column
// if it has the type of one, or is a category whose values are the whole numbers from 0 to 23.
// Empty for other types.
absl::flat_hash_map<Feature, int> HoursByFeature(const ColumnEncoder& encoder);

}  // namespace nightjar
