// Measures and applies the averages of learn/calibration/column_averages.h.
#pragma once

#include <algorithm>
#include <utility>

#include "data/input/encode/column_encoder.h"
#include "learn/models/batch.h"

namespace nightjar {

inline Feature EmptyValueOf(const pb::InputSpec& input, uint32_t column) {
  return EmptyFeatureOf(input, static_cast<int>(column));
}

// Turns the stored weights of one column's features into those that score. The averages must
// outlive it.
class ColumnAverage {
 public:
  ColumnAverage(const pb::InputSpec& input, const pb::ColumnAverages& averages, uint32_t column)
      : empty_(EmptyValueOf(input, column)) {
    if (std::cmp_greater_equal(column, averages.columns_size())) return;
    const pb::ColumnAverage& average = averages.columns(static_cast<int>(column));
    weight_ = average.weight();
    for_new_ = average.for_new();
    zeros_ = {average.zeros().data(), static_cast<size_t>(average.zeros_size())};
    for_empty_ = average.for_empty() && average.has_weight();
  }

  bool IsUnseen(Feature feature, float stored) const {
    if (!zeros_.empty() && stored == 0 && !std::ranges::binary_search(zeros_, feature)) return true;
    return (for_new_ && stored == 0) || (for_empty_ && feature == empty_);
  }
  float Apply(Feature feature, float stored) const {
    return IsUnseen(feature, stored) ? weight_ : stored;
  }

 private:
  Feature empty_;
  std::span<const Feature> zeros_;
  float weight_ = 0;
  bool for_new_ = false;
  bool for_empty_ = false;
};

// Gives a job that has its matrices the averages that it starts with. `previous` is the model of a
// warm start, or null. Absent columns keep theirs in the job's input.
void InheritAverages(const pb::JobSpec* previous, pb::JobSpec& job);
// The same for each of a network's outputs.
void InheritAveragesOfOutputs(const pb::JobSpec* previous, pb::JobSpec& job);

// Notes the features of `rows`, which `batch` has scored, that L1 has left without a weight.
void AddZeros(const pb::JobSpec& job, const Batch& batch, const Rows& rows, pb::EvalSums& sums);

// In these two, `batch` holds `rows` and has given their `margins`.
void AddColumnSums(const pb::InputSpec& input, const Batch& batch, const Rows& rows,
                   std::span<const float> margins, pb::EvalSums& sums);
void ApplyAverages(const pb::InputSpec& input, const pb::ColumnAverages& averages,
                   const Batch& batch, const Rows& rows, std::span<float> margins);

}  // namespace nightjar
