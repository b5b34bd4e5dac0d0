// A click model is calibrated to its whole night, whichever rows it saw last.
//
// Each step carries a few of its rows to the shards, whose ledgers keep them exactly once. The same
// rows are drawn in every epoch, and each goes to the same shard. After training, workers score
// that level sample with the final weights, as if each row had been left out. The finisher then
// finds the shift of the bias that makes the mean prediction equal the click rate that the ledgers
// have counted. The table of level_table.h moves that to the level of the series' latest rows, and
// the master sends the result with its orders to export and to score. See journal/level.md.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

// If the job keeps a sample, numbers the splits and adds the orders to score it.
pb::InputPlan WithLevelOrders(const pb::JobSpec& job, pb::InputPlan plan);

// `sample` has the sums of the scored sample.
// This is the shift to the night's own click rate.
float BiasShift(const pb::EvalSums& sample, const pb::TrainedTotals& totals);

// What must be found between training and export: the level, the day levels and, for the weights
// of lr and fm, the columns' averages.
pb::Calibration CalibrateWeights(const pb::JobSpec& job, const pb::EvalSums& sample,
                                 const pb::TrainedTotals& totals);
pb::Calibration CalibrateNetwork(const pb::JobSpec& job, const pb::EvalSums& sample,
                                 const pb::TrainedTotals& totals);

}  // namespace nightjar
