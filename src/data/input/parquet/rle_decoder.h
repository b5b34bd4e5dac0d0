// Parquet's mix of repeated and bit-packed runs, which holds levels, indices and booleans.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace nightjar {

// The functions here may read or write this many numbers beyond those that they are given.
inline constexpr size_t kSpareNumbers = 16;

// Takes a number of up to 64 bits, in groups of 7, off the front.
inline std::optional<uint64_t> TakeVarint(ByteView& bytes) {
  uint64_t number = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes[0]);
    bytes.remove_prefix(1);
    number |= uint64_t{byte & 127U} << shift;
    if (byte < 128) return number;
  }
  return std::nullopt;
}

// The bytes must be followed by kValuePadding more, and `width` must be at most 32 bits.
struct RleDecoder {
  static RleDecoder OfRuns(ByteView bytes, uint32_t width) { return {bytes, width}; }
  // One bit for each number, without the header of a run.
  static RleDecoder OfBits(ByteView bytes) { return {{}, 1, 8 * bytes.size(), bytes.data()}; }

  // False if the numbers run out, or the runs are corrupt.
  [[nodiscard]] bool Read(size_t count, uint32_t* out);

  // The same for a width of 1, without unpacking: sets bit i of `zeros` if number i is 0. All its
  // words must be clear, and one must be spare.
  [[nodiscard]] bool FindZeros(size_t count, uint64_t* zeros);

  // Passes over `count` numbers if it is known at once that they all equal `number`.
  bool SkipRepeats(uint32_t number, size_t count) {
    if (packed != nullptr || repeated != number || left < count) return false;
    left -= count;
    return true;
  }

  const char* next_byte() const { return left > 0 && packed != nullptr ? packed : runs.data(); }

  ByteView runs;  // Those not yet begun.
  uint32_t width = 0;
  // The current run.
  size_t left = 0;
  const char* packed = nullptr;  // Its next group of 8 numbers, unless it repeats.
  uint32_t taken = 0;            // Of that group.
  uint32_t repeated = 0;
};

// Gives each of `count` places 0 if its bit in `nulls` is set, and otherwise the next of `indices`.
void SpreadAmongNulls(const uint64_t* nulls, size_t count, const uint32_t* indices, uint32_t* out);

}  // namespace nightjar
