// Selecting 16-bit words by a mask, which has a bit for each word, in whole 64-bit numbers.
#pragma once

#include "base/bytes.h"

namespace nightjar {

constexpr size_t MaskBytes(size_t words) { return PadTo8((words + 7) / 8); }

// A word of a mask whose first `count` bits are set. `count` is from 1 to 64.
constexpr uint64_t MaskOfFirst(size_t count) { return UINT64_MAX >> (64 - count); }
// Whether a mask for `count` items has no bit set beyond them.
inline bool FitsCount(std::span<const uint64_t> mask, size_t count) {
  return count % 64 == 0 || mask.back() >> count % 64 == 0;
}

// Visits the positions of the set bits, lowest first.
template <typename Visit>
[[gnu::always_inline]] inline void ForEachBit(uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<size_t>(std::countr_zero(bits)));
}

size_t CountZeros(std::span<const uint16_t> words);
size_t CountBits(std::span<const uint64_t> mask);
// Sets the bits of the words that are not 0, and clears all others.
void MaskNonZeros(std::span<const uint16_t> words, uint64_t* mask);

// In these two, `selected` must have a word for each set bit, and no bit may be set beyond `words`.
void SelectWords(std::span<const uint16_t> words, const uint64_t* mask,
                 std::span<uint16_t> selected);
// The inverse. Words that were not selected become 0.
void SpreadWords(std::span<const uint16_t> selected, const uint64_t* mask,
                 std::span<uint16_t> words);

}  // namespace nightjar
