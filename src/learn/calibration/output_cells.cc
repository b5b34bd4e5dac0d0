#include "learn/calibration/output_cells.h"

#include <cmath>

#include "job/outputs.h"

namespace nightjar {

OutputCells::OutputCells(const pb::JobSpec& job) {
  for (int output = 0; output < OutputCount(job.input()); ++output) {
    const pb::JobSpec view = ViewOfOutput(job, output);
    counters_.emplace_back(view);
    const pb::TablePlan plan = TableOf(view).plan();
    places_.emplace_back(plan.places().begin(), plan.places().end());
  }
}

const Rows& OutputCells::RowsOf(const Rows& rows, int output) {
  if (output == 0) return rows;
  own_.labels = rows.further_labels[output - 1];
  own_.weights = rows.weights;
  own_.weights.resize(rows.size(), 1);
  for (size_t row = 0; row < rows.size(); ++row) {
    if (std::isnan(own_.labels[row])) own_.labels[row] = own_.weights[row] = 0;
  }
  own_.columns.resize(rows.columns.size());
  for (const uint32_t place : places_[output]) own_.columns[place] = rows.columns[place];
  own_.runs = rows.runs;
  own_.days = rows.days;
  own_.chances = rows.chances;
  return own_;
}

void OutputCells::Count(const Rows& rows) {
  for (int output = 0; CellCounter & counter : counters_) counter.Count(RowsOf(rows, output++));
}

std::string OutputCells::TakeCounts() {
  std::string counts;
  for (CellCounter& counter : counters_) counts += counter.TakeCounts();
  return counts;
}

void OutputCells::AddSampled(const Rows& rows, std::span<const float> margins) {
  for (int output = 0; output < std::ssize(counters_); ++output) {
    counters_[output].AddSampled(RowsOf(rows, output), OfOutput(margins, rows.size(), output));
  }
}

void OutputCells::TakeSampleSums(pb::EvalSums& sums) {
  sums.set_level_sums(counters_[0].TakeSampleSums());
  for (size_t output = 1; pb::EvalSums & own : *sums.mutable_further()) {
    own.set_level_sums(counters_.at(output++).TakeSampleSums());
  }
}

}  // namespace nightjar
