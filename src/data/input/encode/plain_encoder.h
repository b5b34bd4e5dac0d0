// A short cut through ColumnEncoder::Encode for the commonest values, which need no respelling.
#pragma once

#include "data/input/encode/column_encoder.h"

namespace nightjar {

// Takes whole numbers of up to eight digits, and categories without a point, padding or a leading
// zero that may be dropped. `encoder` must outlive it.
class PlainEncoder {
 public:
  explicit PlainEncoder(const ColumnEncoder& encoder)
      : encoder_(encoder),
        takes_numbers_(!encoder.passing() && encoder.type() == pb::ColumnEncoding::NUMBER),
        takes_categories_(!encoder.passing() && encoder.type() == pb::ColumnEncoding::CATEGORY),
        drops_zeros_(encoder.drops_zeros()) {
    while (takes_numbers_ && listed_.size() < kListedNumbers)
      listed_.push_back(OfNumber(listed_.size()));
  }

  // Writes the feature that Encode gives, unless the value needs Encode itself.
  [[gnu::always_inline]] bool Take(std::string_view text, Feature& feature) const {
    if (text.empty()) {
      feature = HashText(encoder_.seed(), "");
      return takes_numbers_ || takes_categories_;
    }
    if (takes_categories_) {
      if (!IsPlainCategory(text)) return false;
      feature = text.size() <= kWordBytes ? HashWord(encoder_.seed(), WordOf(text))
                                          : HashText(encoder_.seed(), text);
      if (text.size() <= kLongestNullWord || encoder_.has_spelt_empty()) {
        encoder_.MergeEmpty({&feature, 1});
      }
      return true;
    }
    if (!takes_numbers_ || !IsShortNumber(text)) return false;
    const uint32_t number = ValueOfDigits(DigitsOf(text));
    feature = number < kListedNumbers ? listed_[number] : OfNumber(number);
    return true;
  }

 private:
  static constexpr size_t kWordBytes = 8;
  static constexpr uint64_t kEachByte = 0x0101010101010101;
  static constexpr uint32_t kListedNumbers = 512;

  Feature OfNumber(uint32_t number) const {
    return HashNumber(encoder_.seed(), number, encoder_.cuts(), encoder_.octave_bits());
  }

  template <typename Word>
  static uint64_t Load(const char* bytes) {
    Word word;
    std::memcpy(&word, bytes, sizeof word);
    return word;
  }
  // One to eight bytes, padded with zeros. The loads overlap, so that none leaves the text.
  static uint64_t WordOf(std::string_view text) {
    const size_t size = text.size();
    const auto at = [&]<typename Word>(Word, size_t i) { return Load<Word>(&text[i]) << 8 * i; };
    if (size >= 4) return at(uint32_t{}, 0) | at(uint32_t{}, size - 4);
    return at(uint8_t{}, 0) | at(uint8_t{}, size / 2) | at(uint8_t{}, size - 1);
  }
  static bool HasByte(uint64_t word, uint8_t byte) {
    word ^= kEachByte * byte;
    return ((word - kEachByte) & ~word & kEachByte * 0x80) != 0;
  }

  // A byte for each digit's value, after as many zeros as make eight.
  static uint64_t DigitsOf(std::string_view text) {
    return (WordOf(text) ^ kEachByte * '0') << 8 * (kWordBytes - text.size());
  }
  static bool IsShortNumber(std::string_view text) {
    if (text.size() > kWordBytes) return false;
    const uint64_t digits = DigitsOf(text);
    return (((digits + kEachByte * (0x80 - 10)) | digits) & kEachByte * 0x80) == 0;
  }
  // Joins neighbours into numbers of two digits, then of four, and then of eight.
  static uint32_t ValueOfDigits(uint64_t digits) {
    digits = (digits * 10 + (digits >> 8)) & 0x00ff00ff00ff00ff;
    digits = (digits * 100 + (digits >> 16)) & 0x0000ffff0000ffff;
    return static_cast<uint32_t>(digits * 10000 + (digits >> 32));
  }

  [[gnu::always_inline]] bool IsPlainCategory(std::string_view text) const {
    if (text.front() == ' ' || text.back() == ' ' || text.front() == '\\' ||
        (drops_zeros_ && text.front() == '0') || text.size() < encoder_.padded_digits()) {
      return false;
    }
    if (encoder_.of_numbers()) return IsShortNumber(text);
    const auto is_odd = [](uint64_t word) { return HasByte(word, '.') || HasByte(word, '\r'); };
    for (; text.size() > kWordBytes; text.remove_prefix(kWordBytes)) {
      if (is_odd(Load<uint64_t>(text.data()))) return false;
    }
    return !is_odd(WordOf(text));
  }

  const ColumnEncoder& encoder_;
  bool takes_numbers_;
  bool takes_categories_;
  bool drops_zeros_;
  std::vector<Feature> listed_;  // Those of the smallest numbers.
};

}  // namespace nightjar
