// Scores rows with JobSpec.baseline, the model that the job would replace.
//
// Such a model may be too large for any one machine to hold, or to read in time. But the compared
// rows use few of its weights. So while the job trains, each of its parts is read by one task,
// which leaves those weights in storage as an extract. Extracts only save time: the task that
// compares reads the part itself if one is missing.
#pragma once

#include <functional>
#include <span>
#include <stop_token>

#include "base/status.h"
#include "job/gate.pb.h"
#include "job/job.pb.h"
#include "learn/client/scoring_lots.h"
#include "learn/models/batch.h"
#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {

// Writes the extracts that fall to `task`, if the job uses any. Blocks on storage.
absl::Status WriteExtracts(const pb::JobSpec& job, const BatchMaker& make_batch, TaskId task,
                           const std::stop_token& stop);

// The new model's score for each row.
using RowScorer = std::function<std::span<const float>(const Rows&)>;

// `score` gets as many rows at once as `lots` then allows.
// The extracts stay until the job publishes, since a new master would ask again.
absl::StatusOr<pb::Comparison> CompareWithBaseline(const pb::JobSpec& job,
                                                   const BatchMaker& make_batch,
                                                   const ScoringLots& lots, const RowScorer& score);

}  // namespace nightjar
