// Cheap seeded draws. The standard distributions differ between libraries, and are slow.
#pragma once

#include <array>
#include <cstdint>

#include "base/numbers.h"

namespace nightjar {

// The SplitMix64 sequence.
class Draws {
 public:
  explicit Draws(uint64_t seed) : state_(Mix64(seed)) {}

  uint64_t Next() { return Mix64(state_ += 0x9e3779b97f4a7c15); }
  // In [0, 1).
  float NextUniform() { return static_cast<float>(Next() >> 40) * 0x1p-24F; }

 private:
  uint64_t state_;
};

// A 16-bit draw is below this with the given chance.
constexpr uint32_t Threshold16(double chance) { return static_cast<uint32_t>(chance * 65536); }

// A bell-shaped value of mean 0 and deviation 1: the sum of four random bytes.
constexpr float Bell(uint32_t bits) {
  const uint32_t pairs = (bits & 0x00ff00ff) + ((bits >> 8) & 0x00ff00ff);
  return static_cast<float>(static_cast<int>((pairs & 0xffff) + (pairs >> 16)) - 510) *
         (1 / 147.8F);
}

// Ranks from 0 to count - 1, where rank r's chance falls about as (r + 1)^-exponent. It
// interpolates between 256 quantiles, so that a billion values need no larger table than ten.
class PowerLaw {
 public:
  // `exponent` is not 1.
  PowerLaw(uint32_t count, double exponent);

  // Rises with `draw`, so columns that share a draw are correlated.
  uint32_t Rank(uint32_t draw) const {
    const uint64_t low = quantiles_[draw >> 24];
    const uint64_t width = quantiles_[(draw >> 24) + 1] - low;
    return static_cast<uint32_t>((low + ((width * (draw & 0xffffff)) >> 24)) >> kFractionBits);
  }

 private:
  static constexpr int kFractionBits = 8;
  std::array<uint64_t, 257> quantiles_;
};

}  // namespace nightjar
