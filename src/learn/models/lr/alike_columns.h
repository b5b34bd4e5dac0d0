// Columns that say the same all correct the same error, and together overshoot. Their gradients are
// scaled down, which under AdaGrad is a larger beta for those columns alone. See
// journal/alike-columns.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// By column: how many times the usual beta it needs. That grows with the square of the number of
// columns that move with it, over the `features` of a row. Empty if it is 1 for all.
std::vector<float> MeasureCrowding(const Rows& sample, float features);

// By column: what its gradients are multiplied by. Empty if that is 1 for all.
std::vector<float> GradientScales(const pb::JobSpec& job);

// The same for libsvm features and list items, each of which is measured by itself. Notes the
// crowded ones in `job`, and none unless the entries are crowded on average.
void NoteCrowdedEntries(const Rows& sample, float features, pb::JobSpec& job);

// What the gradients of those entries are multiplied by, where that is not 1.
absl::flat_hash_map<Feature, float> EntryGradientScales(const pb::JobSpec& job);

}  // namespace nightjar
