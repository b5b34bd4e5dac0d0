// The losses of a job that lists its outputs: see job/outputs.h.
#pragma once

#include <span>

#include "job/outputs.h"

namespace nightjar {

// One output of a few rows.
struct OutputRows {
  std::span<const float> margins;  // With their levels.
  std::span<const float> rates;    // NaN where a row does not teach the output.
  std::span<const float> weights;
};

// Sets each row's derivative of its weighted loss by the network's unit, and adds to the output's
// `sums`, which are in the order of OutputSum.
void FindOutputSlopes(const pb::Output& output, const OutputRows& rows, std::span<float> slopes,
                      std::span<double> sums);

}  // namespace nightjar
