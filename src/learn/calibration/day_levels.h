// Keeps each weekday's level over a series of nights.
//
// Within one night a weekday cannot be told from the bias, so gradients cannot learn it. Instead
// the model remembers the level that each night needed, beside the values of its day columns
// (day_columns.h). A change of the level that comes back with a
// value belongs to that value. Any other change is the bias's. See journal/weekdays.md.
#pragma once

#include <span>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Adds to each margin the level of the row's feature in this column, if it has one.
void AddDayLevels(const pb::ColumnAverage& column, std::span<const Feature> features,
                  std::span<float> margins);
// The same for all columns. It also adds a deep model's bias, which is the level of every day.
void AddDayLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins);

// What the levels of `averages` add to the mean margin of a night with these day columns.
double MeanDayLevel(const pb::InputSpec& input, const pb::ColumnAverages& averages,
                    const google::protobuf::RepeatedPtrField<pb::ColumnShares>& day_columns);

// What the `learnt` levels add to the series' latest rows, beyond what the parent's did. The bias
// must give that up, so that those rows keep their scores.
double GainOfLatestDay(const pb::JobSpec& job, const pb::ColumnAverages& learnt);

// Adds `night` to the stretches of `averages`, before so many later ones, and fits all levels
// again.
void LearnDayLevels(const pb::InputSpec& input, const pb::Stretch& night,
                    pb::ColumnAverages& averages, int later_stretches = 0);
// The same for a job, each of whose days gets a stretch. `sample` has the sums of AddDaySums.
// A day's own `level` is what training has already added to its rows.
void LearnDayLevels(const pb::JobSpec& job, const pb::EvalSums& sample, const pb::Stretch& night,
                    pb::ColumnAverages& averages);

// For scored rows of the level sample, in a job of several days.
void AddDaySums(const pb::JobSpec& job, const Rows& rows, std::span<const float> margins,
                pb::EvalSums& sums);

}  // namespace nightjar
