// The losses of a job that lists its outputs: see job/outputs.h.
#pragma once

#include <span>

#include "job/outputs.h"
#include "learn/models/targets.h"

namespace nightjar {

// `margins` has each output of all of `targets`, with its level. For some rows from `first` on,
// this sets each output's `slopes`: the derivatives of the weighted loss by the network's unit. It
// adds to `sums`, which are as LabelSums::of_outputs.
void FindOutputSlopes(const pb::InputSpec& input, const Targets& targets,
                      std::span<const float> margins, size_t first, std::span<float> slopes,
                      std::vector<double>& sums);

}  // namespace nightjar
