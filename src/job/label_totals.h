// Which of a step's counters stands for which sum of labels. Logs and snapshots store them so.
#pragma once

#include "core/protocol/step_trailer.h"
#include "job/job.pb.h"
#include "nightjar/types.h"

namespace nightjar {

// LabelSums::of_outputs has these for each listed output. They are the fields of OutputTotals.
enum OutputSum { kTaughtRows, kTaughtWeight, kRateSum, kSquaredRateSum, kOutputLoss, kOutputSums };

inline StepCounters AsCounters(const LabelSums& sums) {
  StepCounters counters{sums.rows,     sums.skipped_clicks, sums.weight,
                        {sums.labels}, sums.lowest,         sums.highest};
  counters.sums.insert(counters.sums.end(), sums.of_outputs.begin(), sums.of_outputs.end());
  return counters;
}

inline pb::LabelTotals LabelsIn(const pb::Counters& counters) {
  pb::LabelTotals totals;
  totals.set_rows(counters.weighed_rows());
  totals.set_skipped_clicks(counters.count());
  totals.set_weight(counters.weight());
  if (!counters.sums().empty()) totals.set_labels(counters.sums(0));
  for (int first = 1; first + kOutputSums <= counters.sums_size(); first += kOutputSums) {
    pb::OutputTotals& output = *totals.add_outputs();
    output.set_rows(counters.sums(first + kTaughtRows));
    output.set_weight(counters.sums(first + kTaughtWeight));
    output.set_rates(counters.sums(first + kRateSum));
    output.set_squared_rates(counters.sums(first + kSquaredRateSum));
    output.set_loss(counters.sums(first + kOutputLoss));
  }
  if (counters.has_range()) {
    totals.mutable_ratings()->set_lowest(counters.range().lowest());
    totals.mutable_ratings()->set_highest(counters.range().highest());
  }
  return totals;
}

}  // namespace nightjar
