// The labels and example weights of a step's rows.
#pragma once

#include <vector>

#include "nightjar/rows.h"
#include "protocol/job.pb.h"

namespace nightjar {

struct Targets {
  std::vector<float> labels;
  std::vector<float> weights;

  size_t size() const { return labels.size(); }
  void Clear() {
    labels.clear();
    weights.clear();
  }
  void Add(const Rows& rows) {
    labels.insert(labels.end(), rows.labels.begin(), rows.labels.end());
    weights.insert(weights.end(), rows.weights.begin(), rows.weights.end());
    weights.resize(labels.size(), 1);
  }
};

// The part of its estimate of the bias's error that a step of `rows` rows corrects. All the steps
// that may have seen the same error together correct half of it.
inline float BiasShare(const pb::JobSpec& job, size_t rows) {
  const uint64_t rows_in_flight = job.window_rows() * (job.staleness() + uint64_t{1});
  return static_cast<float>(rows) / static_cast<float>(2 * rows_in_flight);
}

}  // namespace nightjar
