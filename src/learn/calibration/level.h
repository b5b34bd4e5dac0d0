// A click model is calibrated to its whole night, whichever rows it saw last.
//
// Each step carries a few of its rows to the shards, whose ledgers keep them exactly once. The same
// rows are drawn in every epoch, and each goes to the same shard. After training, workers score
// that level sample with the final weights, as if each row had been left out. The finisher then
// finds the shift of the bias that makes the mean prediction equal the click rate that the ledgers
// have counted, which the master sends with its orders to export and to score. See
// journal/level.md.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

// By how much the true level may move from one night to the next, in log odds.
constexpr double kUsualDrift = 0.02;
// Fewer rows say less about the level and the averages than the model that they are added to.
constexpr double kFewestRowsForLevel = 200;

// If the job keeps a sample, numbers the splits and adds the orders to score it.
pb::InputPlan WithLevelOrders(const pb::JobSpec& job, pb::InputPlan plan);

// `sample` has the sums of the scored sample.
// This is the shift to the night's own click rate.
float BiasShift(const pb::EvalSums& sample, const pb::TrainedTotals& totals);

// The shift that weighs the night's clicks against a parent which predicts `rate` for its rows, and
// whose level has `variance`. The result's bias is that shift.
pb::Level WeighAgainstRate(double rate, float variance, const pb::EvalSums& sample,
                           const pb::TrainedTotals& totals, double impressions);

// How many of a job's impressions speak for the level of now. Those of a backfill do not.
double ImpressionsOfNow(const pb::JobSpec& job, double impressions);

// What must be found between training and export.
struct FinalLevel {
  float bias_shift = 0;
  pb::ColumnAverages averages;
};
// A warm start's level weighs the night's clicks against what its parent knew.
FinalLevel FindLevel(const pb::JobSpec& job, const pb::EvalSums& sample,
                     const pb::TrainedTotals& totals);

}  // namespace nightjar
