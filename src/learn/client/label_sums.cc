#include "learn/client/label_sums.h"

#include <algorithm>

#include "base/vectorize.h"

namespace nightjar {

NJ_VECTORIZED void AddLabels(const Rows& rows, LabelSums& sums) {
  double weight = rows.weights.empty() ? static_cast<double>(rows.size()) : 0;
  double labels = 0;
  if (rows.weights.empty()) {
#pragma omp simd reduction(+ : labels)
    for (size_t row = 0; row < rows.size(); ++row) labels += rows.labels[row];
  }
#pragma omp simd reduction(+ : weight, labels)
  for (size_t row = 0; row < rows.weights.size(); ++row) {
    weight += rows.weights[row];
    labels += double{rows.weights[row]} * rows.labels[row];
  }
  AddLabels({static_cast<uint32_t>(rows.size()), rows.skipped_clicks, weight, labels}, sums);
}

void AddLabels(const LabelSums& more, LabelSums& sums) {
  sums.rows += more.rows;
  sums.skipped_clicks += more.skipped_clicks;
  sums.weight += more.weight;
  sums.labels += more.labels;
  if (more.lowest > more.highest) return;
  const bool is_first = sums.lowest > sums.highest;
  sums.lowest = is_first ? more.lowest : std::min(sums.lowest, more.lowest);
  sums.highest = is_first ? more.highest : std::max(sums.highest, more.highest);
}

void WidenRange(std::span<const float> ratings, LabelSums& sums) {
  if (ratings.empty()) return;
  const auto [lowest, highest] = std::ranges::minmax(ratings);
  AddLabels({.lowest = lowest, .highest = highest}, sums);
}

}  // namespace nightjar
