// A program that turns a missing value into text gets a word such as "nan". Triton's client does
// that to every value, and so does pandas' astype(str). In scored input such a word is an empty
// value, unless training has met it too: see journal/missing-values-in-requests.md.
#pragma once

#include <array>
#include <string_view>

#include "job/schema.pb.h"

namespace nightjar {

// Models store a bit for each word, so their order is fixed.
inline constexpr std::array<std::string_view, 7> kNullWords{"nan", "None", "<NA>", "NaT",
                                                            "NaN", "null", "NULL"};
inline constexpr size_t kLongestNullWord = 4;

// The bit of a text in ColumnEncoding.seen_null_words, or 0 if the text is no such word.
inline uint32_t BitOfNullWord(std::string_view text) {
  for (size_t i = 0; text.size() <= kLongestNullWord && i < kNullWords.size(); ++i) {
    if (text == kNullWords[i]) return 1U << i;
  }
  return 0;
}

// The bits of the words that stand for an empty value where this column is scored.
inline uint32_t UnseenNullWords(const pb::ColumnEncoding& encoding) {
  constexpr uint32_t kAll = (1U << kNullWords.size()) - 1;
  return encoding.has_seen_null_words() ? kAll & ~encoding.seen_null_words() : 0;
}

}  // namespace nightjar
