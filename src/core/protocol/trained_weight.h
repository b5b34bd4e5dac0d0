#pragma once

#include "core/protocol/status.pb.h"

namespace nightjar {

// What JobStatus.loss_sum is to be divided by. Rows whose weights nobody counted, as in a custom
// worker, are taken to weigh what the others do, or else 1.
inline double TrainedWeight(const pb::JobStatus& status) {
  const pb::Counters& counted = status.counters();
  const double mean = counted.weighed_rows() > 0
                          ? counted.weight() / static_cast<double>(counted.weighed_rows())
                          : 1;
  return mean * static_cast<double>(status.rows_trained());
}

// What the job has trained so far, without the time.
inline pb::Sample TotalsOf(const pb::JobStatus& status) {
  pb::Sample sample;
  sample.set_rows(status.rows_trained());
  sample.set_loss_sum(status.loss_sum());
  sample.set_weight(TrainedWeight(status));
  for (const double sum : status.counters().sums()) sample.add_sums(static_cast<float>(sum));
  return sample;
}

}  // namespace nightjar
