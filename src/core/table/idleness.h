// How long a weight has gone unused. It is kept in the lowest bits of the weight's sum of squared
// gradients, so it takes no memory and goes wherever that sum goes. A warm start marks every weight
// as idle, which rounds the sum by up to 0.1%, and the next gradient clears the mark.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "core/table/arithmetic.h"

namespace nightjar {

constexpr uint32_t kIdleBit = 1;
constexpr uint32_t kMaxIdleDays = 255;
// What is pushed in place of 0 to a weight that a row has used. It clears the mark, and tells a new
// weight from an unseen one's 0.
constexpr float kTrace = 1e-15F;

struct Idleness {
  uint32_t days = 0;       // With a warm start, since its last gradient.
  uint32_t doublings = 0;  // Of the table in that time. Each made two copies of the weight.
};

// Only for a matrix that MarksIdleness.
inline Idleness IdlenessOf(float squares) {
  auto bits = std::bit_cast<uint32_t>(squares);
  bits *= bits & kIdleBit;  // Not a branch: idle weights lie anywhere.
  return {.days = bits >> 1 & 0xff, .doublings = bits >> 9 & 0xf};
}

inline float MarkIdle(float squares, Idleness idleness) {
  const auto bits =
      std::min(std::bit_cast<uint32_t>(squares), std::bit_cast<uint32_t>(kLargestSquares / 2));
  return std::bit_cast<float>((bits & ~0x1fffU) | std::min(idleness.doublings, 0xfU) << 9 |
                              std::min(idleness.days, kMaxIdleDays) << 1 | kIdleBit);
}

}  // namespace nightjar
