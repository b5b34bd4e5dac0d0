// Held-out sums, which workers send and the master adds up.
#pragma once

#include "protocol/job.pb.h"

namespace nightjar {

inline void MergeSums(const pb::EvalSums& from, pb::EvalSums& into) {
  const auto add_each = [](const auto& terms, auto& sums) {
    if (sums.size() < terms.size()) sums.Resize(terms.size(), 0);
    for (int i = 0; i < terms.size(); ++i) sums[i] += terms[i];
  };
  add_each(from.totals(), *into.mutable_totals());
  add_each(from.histogram(), *into.mutable_histogram());
  if (from.has_training_sample()) *into.mutable_training_sample() = from.training_sample();
  if (from.has_comparison()) *into.mutable_comparison() = from.comparison();
}

}  // namespace nightjar
