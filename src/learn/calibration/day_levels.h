// Keeps each weekday's level over a series of nights.
//
// Within one night a weekday cannot be told from the bias, so gradients cannot learn it. Instead
// the model remembers the level that each night needed, beside the values of its *day columns*:
// those that had only one or two values all night. A change of the level that comes back with a
// value belongs to that value. Any other change is the bias's. See journal/weekdays.md.
#pragma once

#include <span>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// The day columns of a night, of which `sample` is typical. `empties` has each column's empty
// value.
std::vector<pb::ColumnShares> FindDayColumns(const pb::InputSpec& input, const Rows& sample,
                                             std::span<const Feature> empties);

// The values whose hashed weights tonight must leave alone, each with its column's place. Those
// weights would learn evening against morning, or the noise of a few late rows.
std::vector<std::pair<int, Feature>> HeldDays(const pb::JobSpec& job);

// Adds to each margin the level of the row's feature in this column, if it has one.
void AddDayLevels(const pb::ColumnAverage& column, std::span<const Feature> features,
                  std::span<float> margins);
// The same for all columns. It also adds a deep model's bias, which is the level of every day.
void AddDayLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins);

// What the levels of `averages` add to the mean margin of a night with these day columns.
double MeanDayLevel(const pb::InputSpec& input, const pb::ColumnAverages& averages,
                    const google::protobuf::RepeatedPtrField<pb::ColumnShares>& day_columns);

// Adds `night` to the stretches of `averages`, and fits the levels of its day columns again.
void LearnDayLevels(const pb::InputSpec& input, const pb::Stretch& night,
                    pb::ColumnAverages& averages);

}  // namespace nightjar
