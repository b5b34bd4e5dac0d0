// The one step from a typed value to the text that ColumnEncoder reads. Parquet files, Arrow
// tables, data frames and Python objects all take it, so equal values get equal features.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <string>

#include "data/arrow_reader/messages.h"

namespace nightjar {

using arrow_reader::FieldType;
using arrow_reader::ValueKind;

using SpellingBuffer = std::array<char, 64>;

// Spells a value that is held in one word, as ValueKind describes. The result may lie in `buffer`.
std::string_view SpellWord(uint64_t word, const FieldType& type, SpellingBuffer& buffer);

// One spelling for a number that is written with a point: 12.50 is 12.5, 1.0E-5 is 1e-05, and the
// 9.600000381469727 of a widened 32-bit float is 9.6. Any other text is returned as it is.
std::string_view RespellNumber(std::string_view text, SpellingBuffer& buffer);

// For a text of one or more digits. 000 gives 0.
inline std::string_view WithoutLeadingZeros(std::string_view digits) {
  return digits.substr(std::min(digits.find_first_not_of('0'), digits.size() - 1));
}

// The length of the year, if the text begins with a date such as 909-01-31. Otherwise 0.
size_t YearDigits(std::string_view text);

// A list that was stored as one is passed on packed, so that its items may hold any bytes. Each
// item is a NUL, which no line of text has, then its length in four bytes, and then its text.
// An empty item is written as `if_empty`, or else left out.
void AppendPackedItem(std::string_view item, std::string& list, std::string_view if_empty = {});
inline bool IsPackedList(std::string_view text) { return text.starts_with('\0'); }
void VisitPackedItems(std::string_view list, absl::FunctionRef<void(std::string_view)> visit);

// For people to read: a packed list with `separator` between its items, or other text as it is.
std::string ShowValue(std::string_view text, std::string_view separator = ",");

}  // namespace nightjar
