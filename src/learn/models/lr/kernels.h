// The log loss and its derivatives, on the processor's widest vectors.
#pragma once

#include <span>

#include "learn/models/targets.h"

namespace nightjar {

// The first two derivatives of a step's loss with respect to its bias.
struct Slope {
  float gradient = 0;
  float curvature = 0;
};

// Gives each row's two derivatives at margin + shift, and returns their sums.
Slope LogisticSlopes(std::span<const float> margins, float shift, const Targets& targets,
                     std::span<float> residuals, std::span<float> curvatures);

float SumLogLoss(std::span<const float> margins, const Targets& targets);

}  // namespace nightjar
