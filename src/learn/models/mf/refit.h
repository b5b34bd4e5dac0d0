// Trains a young series' earlier ratings again, from nothing and in this process. Its first nights
// met factors that were still noise, so what they said about tastes is otherwise lost. See
// journal/refit-of-ratings.md.
#pragma once

#include <memory>
#include <span>

#include "core/table/weights.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Returns the matrices of `job`, as one shard, after a first job over `ratings`. Steps consist of
// whole elements of `ratings`, so those should be small.
absl::StatusOr<std::unique_ptr<Weights>> Refit(pb::JobSpec job, std::span<const Rows> ratings);

// Takes `weights` through the epochs of `job`, which has one shard, and windows of one row.
absl::Status TrainLocally(const pb::JobSpec& job, std::span<const Rows> ratings, Weights& weights);

// The weighted sum of the squared errors on `ratings`. `weights` are those of `job`, as one shard.
double SquaredError(const pb::JobSpec& job, const Weights& weights, const Rows& ratings);

}  // namespace nightjar
