// Lets a nightly series learn what depends on the weekday.
//
// Within one night, the weekday's embedding cannot be told from the level, and takes a share of it.
// So some rows are scored under every weekday, by the new network and by its parent, and the day
// levels cancel what the embeddings have gained. See
// journal/bugs/deep-nights-never-learn-what-weekends-like.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// For a job that has its days and its parent's averages.
void PlanWeekdayEmbeddings(const Rows& sample, pb::JobSpec& job);

// The column whose embeddings learn, although its linear weights are held.
std::optional<int> LearningWeekdays(const pb::JobSpec& job);

// Some of `rows` with a value that has no embedding, and then under each weekday. Empty if the job
// measures none.
std::vector<Rows> UnderEachWeekday(const pb::JobSpec& job, const Rows& rows);

// Sets EvalSums.weekdays from two models' margins for those rows, with the same day levels.
using MarginFinder = absl::FunctionRef<std::vector<float>(const Rows&)>;
void FindWeekdayGains(std::span<const Rows> variants, MarginFinder of_parent,
                      MarginFinder of_network, pb::EvalSums& sums);

// Gives the job the day levels that the fit of the days had found, and its days their gains.
pb::JobSpec WithFittedDayLevels(pb::JobSpec job, const pb::EvalSums& sample);
// The reverse, for the levels that have been found for such a job. Its own rows keep their scores.
void CancelEmbeddedLevels(const pb::JobSpec& job, const pb::EvalSums& sample,
                          pb::ColumnAverages& averages);

}  // namespace nightjar
