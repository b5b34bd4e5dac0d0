// How a value becomes a feature. Exported models depend on every bit: see docs/reference/schema.md.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <span>
#include <string_view>

#include "base/numbers.h"
#include "nightjar/rows.h"

namespace nightjar {

// A bijection of `word`, so two values of one column that fit in 8 bytes never collide.
constexpr Feature HashWord(uint64_t seed, uint64_t word) { return Mix64(seed ^ word); }

// The inverse of Mix64.
constexpr uint64_t Unmix64(uint64_t x) {
  x = (x ^ x >> 31 ^ x >> 62) * 0x319642b2d24d8ec3;
  x = (x ^ x >> 27 ^ x >> 54) * 0x96de1b173f119089;
  return x ^ x >> 30 ^ x >> 60;
}
static_assert(Unmix64(Mix64(UINT64_MAX - 7)) == UINT64_MAX - 7);

// Folds in the text 8 bytes at a time, padded with zeros. Empty text is one word of zeros.
inline Feature HashText(uint64_t seed, std::string_view text) {
  uint64_t word = 0;
  const bool is_long = text.size() >= sizeof word;
  for (; text.size() > sizeof word; text.remove_prefix(sizeof word)) {
    std::memcpy(&word, text.data(), sizeof word);
    seed = HashWord(seed, word);
  }
  if (is_long) {  // One load that overlaps the word before.
    std::memcpy(&word, text.data() + text.size() - sizeof word, sizeof word);
    return HashWord(seed, word >> (64 - 8 * text.size()));
  }
  for (size_t i = text.size(); i-- > 0;) word = word << 8 | static_cast<uint8_t>(text[i]);
  return HashWord(seed, word);
}

inline uint64_t ColumnSeed(std::string_view name) { return HashText(0, name); }

// A number's sign and power of two, except that 2 and 3 are kept apart. Never 0, the empty field.
inline uint64_t Bucket(double value) {
  const uint64_t top = std::bit_cast<uint64_t>(value + 0.0) >> 51;  // -0 + 0 is 0.
  return std::abs(value) >= 2 && std::abs(value) < 4 ? top : top | 1;
}

// A bucket's bits end here. Above them is the number of the column's cuts that the value reaches.
inline constexpr int kCutsShift = 13;

// The first `octave_bits` bits of a double's fraction.
constexpr uint64_t OctaveMask(uint32_t octave_bits) {
  constexpr uint64_t kFraction = (uint64_t{1} << 52) - 1;
  return kFraction - (kFraction >> octave_bits);
}

// upper_bound, without a branch that depends on the value.
inline uint64_t CutsReached(std::span<const double> cuts, double value) {
  size_t reached = 0;
  for (size_t left = cuts.size(); left > 0; left /= 2) {
    reached += size_t{!(value < cuts[reached + left / 2])} * (left - left / 2);
  }
  return reached;
}

inline Feature HashNumber(uint64_t seed, double value, std::span<const double> cuts = {},
                          uint32_t octave_bits = 0) {
  const uint64_t reached = CutsReached(cuts, value);
  const uint64_t part = std::bit_cast<uint64_t>(value) & OctaveMask(octave_bits);
  return HashWord(seed, Bucket(value) | reached << kCutsShift | part);
}

// The sparse part of a row does not say which list an item is from, so an item may carry a tag from
// its column's seed. The tag is a difference of bits, which leaves each half of the hash random.
inline uint16_t TagOfItem(Feature item) { return static_cast<uint16_t>(item ^ item >> 32); }
inline uint16_t TagOfColumn(uint64_t seed) { return static_cast<uint16_t>(seed); }
inline Feature TagItem(uint64_t seed, Feature item) {
  return item ^ TagOfItem(item) ^ TagOfColumn(seed);
}

inline constexpr std::string_view kLibsvmColumn = "libsvm";  // Its words are the indices.

}  // namespace nightjar
