// Turns a batch's text into columns of 8-byte words, so that one vector holds the same field of
// several records.
#pragma once

#include "data/input/text/line_kernels.h"

namespace nightjar {

// One field of each record of a batch: its bytes, padded with zeros, or kLongField if they are more
// than 8. No value holds a NUL, so the word also tells the length.
struct alignas(64) FieldWords : std::array<uint64_t, kBatchRecords> {};
inline constexpr uint64_t kLongField = UINT64_MAX;

// The words of a few neighbouring fields. Field f is at f % 8.
struct LoadedFields {
  std::array<FieldWords, 8> words;
  size_t begin = 0;
  size_t end = 0;
};

// Loads `field` of the first `count` records, which have `fields` each, and its neighbours if they
// come cheaply with it.
void LoadWords(const FieldTable& table, size_t field, size_t fields, size_t count,
               LoadedFields& loaded);

// Goes straight from records to the words of all their fields, with no table of bounds. Gives up
// unless every record has so many `fields` and none is over 8 bytes. Else it returns whether they
// may hold a NUL, CR, space, quote, point or backslash. The records must have been joined, and
// `words` has room for the fields and 8 more.
std::optional<bool> CutShortFields(std::span<const Record> records, char separator, size_t fields,
                                   FieldWords* words);

inline std::string_view TextOfWord(const uint64_t& word) {
  return {reinterpret_cast<const char*>(&word), static_cast<size_t>(std::bit_width(word) + 7) / 8};
}

}  // namespace nightjar
