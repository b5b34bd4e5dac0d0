// Columns that say the same all correct the same error, and together overshoot. Their gradients are
// scaled down, which under AdaGrad is a larger beta for those columns alone. See
// journal/alike-columns.md.
#pragma once

#include <vector>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// By column: how many times the usual beta it needs. That grows with the square of the number of
// columns that move with it, over the `features` of a row. Empty if it is 1 for all.
std::vector<float> MeasureCrowding(const Rows& sample, float features);

// By column: what its gradients are multiplied by. Empty if that is 1 for all.
std::vector<float> GradientScales(const pb::JobSpec& job);

}  // namespace nightjar
