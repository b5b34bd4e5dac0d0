#include "data/generate/draws.h"

#include <cmath>

namespace nightjar {

PowerLaw::PowerLaw(uint32_t count, double exponent) {
  const double power = 1 - exponent;
  const double span = std::pow(count + 1.0, power) - 1;
  for (size_t i = 0; i < quantiles_.size(); ++i) {
    const double rank = std::pow(1 + span * static_cast<double>(i) / 256, 1 / power) - 1;
    quantiles_[i] = static_cast<uint64_t>(std::ldexp(rank, kFractionBits));
  }
}

}  // namespace nightjar
