// Gives each hour its level after whole days that came in order of time.
//
// A step then holds only a few hours, and the bias takes its level, so gradients learn the daily
// cycle slowly. The ledgers count each hour's clicks, the level sample tells how many the model
// predicts, and the difference becomes a day level. See
// journal/bugs/one-ordered-day-misses-hours.md.
#pragma once

#include <span>
#include <vector>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// For a job that has its level sample and its hours. `sample` is in file order.
void PlanCountedHours(const Rows& sample, pb::JobSpec& job);

// Empty unless the job counts hours.
std::span<const Feature> CountedHoursOf(const pb::JobSpec& job, const Rows& rows);
// What rows with these hours add to TrainedTotals.hours.
std::vector<double> CountHours(const pb::JobSpec& job, std::span<const Feature> hours,
                               std::span<const float> labels, std::span<const float> weights);

// For scored rows of the level sample.
void AddHourSums(const pb::JobSpec& job, const Rows& rows, std::span<const float> margins,
                 pb::EvalSums& sums);

// The job's rows as a whole keep their level.
void MendCountedHours(const pb::JobSpec& job, const pb::EvalSums& sample,
                      const pb::TrainedTotals& totals, pb::ColumnAverages& averages);

}  // namespace nightjar
