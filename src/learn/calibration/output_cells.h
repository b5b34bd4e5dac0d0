// The CellCounter of each of a job's outputs.
#pragma once

#include "learn/calibration/cells.h"

namespace nightjar {

class OutputCells {
 public:
  explicit OutputCells(const pb::JobSpec& job);

  // As in CellCounter. `margins` has those of each output: see OfOutput.
  void Count(const Rows& rows);
  std::string TakeCounts();
  void AddSampled(const Rows& rows, std::span<const float> margins);
  // Sets `level_sums` in the sums of each output.
  void TakeSampleSums(pb::EvalSums& sums);

 private:
  // The rows as one output sees them. Those that do not teach it weigh nothing.
  const Rows& RowsOf(const Rows& rows, int output);

  std::vector<CellCounter> counters_;
  std::vector<std::vector<uint32_t>> places_;  // By output: the columns that its cells tell apart.
  Rows own_;
};

}  // namespace nightjar
