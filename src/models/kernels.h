// The trainers' arithmetic that runs on the processor's widest vectors.
#pragma once

#include <span>

#include "models/targets.h"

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

// The rows of a step's users, or of its items: each is a bias and then factors.
struct FactorRows {
  const uint16_t* ids;  // By rating.
  const float* values;
  float* gradients;
};

// Of half the squared error, plus `l2` times half the factors' squares for each rating. Returns the
// summed squared error.
double AddFactorGradients(FactorRows users, FactorRows items, size_t width, float mean, float l2,
                          const Targets& targets);

}  // namespace nightjar
