// The formula of --model mf. Part of the model format.
#pragma once

#include <algorithm>
#include <span>

#include "job/job.pb.h"
#include "nightjar/types.h"

namespace nightjar {

// A factorization has two sparse matrices whose rows are a bias (bias_values = 1), then factors.
constexpr MatrixId kUserMatrix = 0;  // Column 0.
constexpr MatrixId kItemMatrix = 1;  // Column 1.

// Whether the formula can be applied to `job`, which may come from a damaged file.
inline bool IsFactorization(const pb::JobSpec& job) {
  return job.matrices_size() >= 2 && job.input().columns_size() == 2 &&
         job.matrices(kUserMatrix).width() == job.matrices(kItemMatrix).width();
}

// The rating to report, not to train on. A bias of exactly 0 marks an id that training never saw,
// whose factors are only noise.
inline float PredictRating(const pb::JobSpec& job, float mean, std::span<const float> user,
                           std::span<const float> item) {
  float rating = mean + user[0] + item[0];
  if (user[0] != 0 && item[0] != 0) {
    for (size_t i = 1; i < user.size(); ++i) rating += user[i] * item[i];
  }
  if (job.lowest_rating() >= job.highest_rating()) return rating;
  return std::clamp(rating, job.lowest_rating(), job.highest_rating());
}

}  // namespace nightjar
