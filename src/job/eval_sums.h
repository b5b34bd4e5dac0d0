// Held-out sums, which workers send and the master adds up.
#pragma once

#include <algorithm>

#include "job/job.pb.h"

namespace nightjar {

// The histogram holds (negative, positive) weight for equal bins of the margin. Bins of the
// probability would put every row of a rarely clicked data set into the first few.
constexpr int kMarginBins = 4096;
constexpr float kMarginLimit = 16;

inline int BinOfMargin(float margin) {
  const float bin = (margin + kMarginLimit) * (kMarginBins / (2 * kMarginLimit));
  return bin > 0 ? static_cast<int>(std::min<float>(bin, kMarginBins - 1)) : 0;
}

// The bin's middle.
inline double MarginOfBin(int bin) {
  return (bin + 0.5) * (2 * kMarginLimit / kMarginBins) - kMarginLimit;
}

// One more in EvalSums.zeros says that the list is incomplete.
constexpr size_t kMostSampledZeros = 8192;

inline void MergeSums(const pb::EvalSums& from, pb::EvalSums& into) {
  const auto add_each = [](const auto& terms, auto& sums) {
    if (sums.size() < terms.size()) sums.Resize(terms.size(), 0);
    for (int i = 0; i < terms.size(); ++i) sums[i] += terms[i];
  };
  add_each(from.totals(), *into.mutable_totals());
  add_each(from.histogram(), *into.mutable_histogram());
  add_each(from.columns(), *into.mutable_columns());
  into.mutable_level_sums()->append(from.level_sums());
  // The sums are saved with the master's state. Every scorer finds the pairs that matter.
  constexpr size_t kMostPairs = 1 << 15;
  for (const auto& [pair, sum] : from.covariances()) {
    if (into.covariances().size() < kMostPairs || into.covariances().contains(pair)) {
      (*into.mutable_covariances())[pair] += sum;
    }
  }
  for (const auto& zero : from.zeros()) {
    if (into.zeros().size() <= kMostSampledZeros) into.mutable_zeros()->insert(zero);
  }
  // Part of the tallies can only show less overlap.
  constexpr size_t kMostTallyBytes = 400 << 10;
  if (into.tallies().size() + from.tallies().size() <= kMostTallyBytes) {
    into.mutable_tallies()->append(from.tallies());
  }
  if (from.has_training_sample()) *into.mutable_training_sample() = from.training_sample();
  if (from.has_comparison()) *into.mutable_comparison() = from.comparison();
  into.set_unchanged_files(into.unchanged_files() + from.unchanged_files());
  if (from.has_final_check()) *into.mutable_final_check() = from.final_check();
  if (from.has_output()) *into.mutable_output() = from.output();
  for (int i = 0; i < from.further_size(); ++i) {
    MergeSums(from.further(i),
              i < into.further_size() ? *into.mutable_further(i) : *into.add_further());
  }
  if (from.has_probe()) *into.mutable_probe() = from.probe();
}

}  // namespace nightjar
