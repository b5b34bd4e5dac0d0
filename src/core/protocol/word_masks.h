// Selecting 16-bit words by a mask, which has a bit for each word, in whole 64-bit numbers.
#pragma once

#include "base/bytes.h"

namespace nightjar {

constexpr size_t MaskBytes(size_t words) { return PadTo8((words + 7) / 8); }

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
