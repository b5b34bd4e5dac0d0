// Starts a night of `mf` from a refit of the earlier nights, while the series is young. A model
// stores no ratings, so the nights' files are read again. Only the weights that the job starts from
// change: its parent, its record of nights and its counts of rows stay as they are.
#pragma once

#include "data/input/plan/survey.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// Sets job.refit if a refit is due and predicts tonight's sample better than the parent does.
// `history` is the parent's. Files that are gone or changed are no error: the job then starts from
// its parent. Call after PrepareModelFolders.
absl::Status RefitYoungSeries(const pb::InputHistory& history, const InputSurvey& tonight,
                              pb::JobSpec& job);

}  // namespace nightjar
