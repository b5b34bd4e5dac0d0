// The trainers' arithmetic that runs on the processor's widest vectors.
#pragma once

#include <span>

#include "learn/targets.h"

namespace nightjar {

// The first two derivatives of a step's loss with respect to its bias.
struct Slope {
  float gradient = 0;
  float curvature = 0;
};

// residuals = weights * (sigmoid(margins + shift) - labels)
Slope LogisticResiduals(std::span<const float> margins, float shift, const Targets& targets,
                        std::span<float> residuals);

float SumLogLoss(std::span<const float> margins, const Targets& targets);

}  // namespace nightjar
