#include "data/input/encode/number_sieve.h"

#include "base/vectorize.h"

namespace nightjar {
namespace {

// The highest word of so many bytes.
constexpr uint64_t HighestWordOf(size_t bytes) {
  return bytes >= 8 ? UINT64_MAX : (uint64_t{1} << 8 * bytes) - 1;
}

// The two commonest batches take a fifth of SiftWords' instructions each.
NJ_VECTORIZED bool AreAllPlainDigits(std::span<const uint64_t> words) {
  uint64_t others = 0;
  for (const uint64_t word : words) {
    // The first term is what follows a leading 0.
    others |= ((((word & 0xff) ^ '0') - 1) & word & ~uint64_t{0xff}) | NumberSieve::NonDigits(word);
  }
  return others == 0;
}

NJ_VECTORIZED bool BeginAllInLowerCase(std::span<const uint64_t> words) {
  uint64_t others = 0;
  for (const uint64_t word : words) others |= word == 0 ? 0 : word ^ 0x60;
  return (others & 0xe0) == 0;
}

NJ_VECTORIZED uint64_t SiftWords(std::span<const uint64_t> words, uint64_t highest_short,
                                 uint64_t highest_padded) {
  uint64_t found = 0;
  for (uint64_t i = 0; i < words.size(); ++i) {
    const uint64_t word = words[i];
    const uint64_t may_be_odd = uint64_t{NumberSieve::NonDigits(word) != 0} |
                                uint64_t{word - 1 < highest_short} |
                                (uint64_t{(word & 0xff) == '0'} & uint64_t{word > highest_padded});
    found |= (may_be_odd & uint64_t{NumberSieve::LettersOfNoNumber(word) == 0}) << i;
  }
  return found;
}

}  // namespace

uint64_t NumberSieve::Sift(std::span<const uint64_t> words) const {
  const bool begins_with_letter = (words[0] & 0x40) != 0;
  if (begins_with_letter ? BeginAllInLowerCase(words)
                         : fewest_digits == 1 && AreAllPlainDigits(words)) {
    return 0;
  }
  return SiftWords(words, HighestWordOf(fewest_digits - 1), HighestWordOf(most_padded));
}

}  // namespace nightjar
