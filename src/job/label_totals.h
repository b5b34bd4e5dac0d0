// Which of a step's counters stands for which sum of labels. Logs and snapshots store them so.
#pragma once

#include "core/protocol/step_trailer.h"
#include "job/job.pb.h"
#include "nightjar/types.h"

namespace nightjar {

inline StepCounters AsCounters(const LabelSums& sums) {
  return {sums.rows, sums.skipped_clicks, sums.weight, {sums.labels}, sums.lowest, sums.highest};
}

inline pb::LabelTotals LabelsIn(const pb::Counters& counters) {
  pb::LabelTotals totals;
  totals.set_rows(counters.weighed_rows());
  totals.set_skipped_clicks(counters.count());
  totals.set_weight(counters.weight());
  if (!counters.sums().empty()) totals.set_labels(counters.sums(0));
  if (counters.has_range()) {
    totals.mutable_ratings()->set_lowest(counters.range().lowest());
    totals.mutable_ratings()->set_highest(counters.range().highest());
  }
  return totals;
}

}  // namespace nightjar
