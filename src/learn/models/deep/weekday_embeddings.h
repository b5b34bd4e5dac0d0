// Lets a nightly series learn what depends on the weekday.
//
// Within one night, the weekday's embedding cannot be told from the level, and takes a share of it.
// So each job scores some of its level sample under every weekday, and the day levels cancel what
// the embeddings have taken. See journal/bugs/deep-nights-never-learn-what-weekends-like.md.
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

// `rows` are of the level sample, and `score` gives the network's margins.
void AddWeekdaySums(const pb::JobSpec& job, const Rows& rows,
                    absl::FunctionRef<std::span<const float>(const Rows&)> score,
                    pb::EvalSums& sums);

// Gives the job the day levels that the fit of the days had found.
pb::JobSpec WithFittedDayLevels(pb::JobSpec job);
// The reverse, for the levels that have been found for such a job. Its own rows keep their scores.
void CancelEmbeddedLevels(const pb::JobSpec& job, const pb::EvalSums& sample,
                          pb::ColumnAverages& averages);

}  // namespace nightjar
