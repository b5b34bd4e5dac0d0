// Finds held-out rows among the training rows, however few of those they are. Two samples by hash
// would hardly meet, so the workers look for a sample of the held-out rows in every row.
#pragma once

#include "data/input/plan/planner.h"
#include "job/tallies.h"

namespace nightjar {

// Sets job.inputs.watched. Blocks on storage.
absl::Status WatchHeldOutRows(const InputSurvey& eval, pb::JobSpec& job);

// Whether far more of them came in training than recur by chance.
bool TrainedOnWatchedRows(const pb::JobSpec& job, const Tallies& tallies);

}  // namespace nightjar
