// A deep model's level, and its weekdays' levels. See journal/deep-model.md.
//
// The level of lr is in its bias, so one night's bias can be compared with the last one's. A
// network spreads the level over all of its weights. Tonight's level is therefore found from how
// far the parent's predictions for tonight's rows were off.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

// `sample` has the sums of the scored level sample.
pb::Calibration CalibrateNetwork(const pb::JobSpec& job, const pb::EvalSums& sample,
                                 const pb::TrainedTotals& totals);

}  // namespace nightjar
