// What is added to values before they are rounded to whole numbers, so that their errors cancel.
//
// A row without a click has a slope of a few hundredths of a clicked row's, or far less. Plain
// rounding would drop such slopes, always in the same direction.
#pragma once

#include <array>
#include <cstddef>

namespace nightjar {

constexpr float kSmallestSize = 1e-30F;  // Added to a divisor, it keeps the quotient finite.

// At least 32 numbers between -1/2 and 1/2, from the one with this index on. Any run of them is
// spread evenly. A whole number stays what it is.
inline const float* Dither(size_t index) {
  constexpr size_t kPeriod = 512;
  alignas(64) static constexpr auto kNumbers = [] {
    std::array<float, kPeriod + 32> numbers{};
    constexpr size_t kStride = 189;  // The continued fraction of 189 / 512 has only small terms.
    for (size_t i = 0; i < numbers.size(); ++i) {
      numbers[i] = (static_cast<float>(i * kStride % kPeriod) + 0.5F) / kPeriod - 0.5F;
    }
    return numbers;
  }();
  return &kNumbers[index % kPeriod];
}

}  // namespace nightjar
