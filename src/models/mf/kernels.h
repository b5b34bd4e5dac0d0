// A factorization's gradients, on the processor's widest vectors.
#pragma once

#include "models/targets.h"

namespace nightjar {

// The rows of a step's users, or of its items: each is a bias and then factors.
struct FactorRows {
  const uint32_t* ids;  // By rating.
  const float* values;
  float* gradients;
};

// Of half the squared error, plus `l2` times half the factors' squares for each rating. Returns the
// summed squared error.
double AddFactorGradients(FactorRows users, FactorRows items, size_t width, float mean, float l2,
                          const Targets& targets);

}  // namespace nightjar
