// Draws that are exact in their tails, for the generators that need not be fast.
#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

#include "data/generate/draws.h"

namespace nightjar {

// In (0, 1).
inline double FineUniform(Draws& draws) {
  return (static_cast<double>(draws.Next() >> 12) + 0.5) * 0x1p-52;
}

inline double NextNormal(Draws& draws) {
  const double radius = std::sqrt(-2 * std::log(FineUniform(draws)));
  return radius * std::cos(2 * std::numbers::pi * FineUniform(draws));
}

// Ranks from 0, where rank r's chance falls as 1 / (r + 1).
class ZipfRanks {
 public:
  explicit ZipfRanks(size_t count) : sums_(count) {
    double sum = 0;
    for (size_t rank = 0; rank < count; ++rank) {
      sums_[rank] = sum += 1 / static_cast<double>(rank + 1);
    }
  }

  size_t Draw(Draws& draws) const {
    return std::ranges::lower_bound(sums_, FineUniform(draws) * sums_.back()) - sums_.begin();
  }

 private:
  std::vector<double> sums_;
};

}  // namespace nightjar
