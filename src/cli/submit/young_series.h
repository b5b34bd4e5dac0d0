// Starts a night of `mf` from a refit of the earlier nights, while the series is young. Their
// ratings come from kept_ratings.h. Only the weights that the job starts from
// change: its parent, its record of nights and its counts of rows stay as they are.
#pragma once

#include "data/input/plan/survey.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// Sets job.refit if a refit is due and predicts tonight's sample better than the parent does.
// `history` is the parent's. Ratings that are gone are no error: the job then starts from
// its parent. Call after PrepareModelFolders.
absl::Status RefitYoungSeries(const pb::InputHistory& history, const InputSurvey& tonight,
                              pb::JobSpec& job);

// For a job of a series, after RefitYoungSeries. It adds tonight's ratings to the copies if a refit
// is to come, and removes the copies that no version needs. The job can do without them, so a
// failure is only reported.
void KeepRatingsOfYoungSeries(const pb::InputHistory& history, const InputSurvey& tonight,
                              const pb::JobSpec& job);

// For a folder in which a version has just become current. If no refit of that version is to come,
// it removes the copies, but for those of later jobs.
void RemoveRatingsOfOldSeries(const std::string& model);

}  // namespace nightjar
