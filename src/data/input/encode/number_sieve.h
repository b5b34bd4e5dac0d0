// Tells in a few instructions that most texts are no odd spelling of a number: see odd_numbers.h.
// A word is up to 8 bytes of text, padded with zeros.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace nightjar {

struct NumberSieve {
  static constexpr uint64_t kBytes = 0x0101010101010101;

  // Nonzero if a word has more than digits and the marks from : to ?, which no number has.
  static constexpr uint64_t NonDigits(uint64_t word) {
    return (word & 0xc0 * kBytes) | (word >> 1 & ~word & 0x10 * kBytes);
  }

  // Nonzero if a word has an ASCII letter other than those of 1e5 and R$5.
  static constexpr uint64_t LettersOfNoNumber(uint64_t word) {
    constexpr uint64_t kLow = 0x1f * kBytes;
    const uint64_t not_e = ((word ^ 'e' * kBytes) & kLow) + kLow;
    const uint64_t not_r = ((word ^ 'r' * kBytes) & kLow) + kLow;
    return word >> 1 & ~(word >> 2) & not_e & not_r & 0x20 * kBytes;
  }

  // A bit for each of up to 64 words that may be odd. A word of all ones always has its bit.
  uint64_t Sift(std::span<const uint64_t> words) const;

  // Whether one text may be odd.
  bool Keeps(std::string_view text) const {
    const size_t size = text.size();
    if (size == 0) return false;
    const uint64_t first = size >= 8 ? Load<uint64_t>(text, 0) : ShortWord(text);
    if (LettersOfNoNumber(first) != 0) return false;
    uint64_t others = NonDigits(first);
    if (size > 8) others |= NonDigits(Load<uint64_t>(text, size - 8));
    if (size > 16) others |= NonDigits(Load<uint64_t>(text, 8));
    return others != 0 || size > 24 || size < fewest_digits ||
           (size > most_padded && text[0] == '0');
  }

  // Plain digits are odd if they are fewer than `fewest_digits`, or begin with 0 and are more than
  // `most_padded`. Both are at least 1.
  size_t fewest_digits = 1;
  size_t most_padded = 1;

 private:
  template <typename Word>
  static uint64_t Load(std::string_view text, size_t place) {
    Word word = 0;
    std::memcpy(&word, &text[place], sizeof word);
    return word;
  }
  // The bytes of a text of 1 to 7, some of them twice.
  static uint64_t ShortWord(std::string_view text) {
    const size_t size = text.size();
    if (size >= 4) return Load<uint32_t>(text, 0) | Load<uint32_t>(text, size - 4) << 32;
    return Load<uint8_t>(text, 0) | Load<uint8_t>(text, size / 2) << 8 |
           Load<uint8_t>(text, size - 1) << 16;
  }
};

}  // namespace nightjar
