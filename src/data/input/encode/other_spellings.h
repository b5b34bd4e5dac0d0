// Undoes what spreadsheets, data frames and other programs do to the text of a category or an item.
#pragma once

#include <optional>
#include <string>

#include "job/schema.pb.h"

namespace nightjar {

// The digits of a whole number that is written otherwise: 1,234 or 1.234 or ="1234", or true for 1.
std::optional<std::string> PlainDigitsOf(std::string_view text);

// `seen_numbers` has bits for hashes, and then one for each whole number under 1,000. An older
// model's column lacks the latter.
inline constexpr size_t kSeenHashBits = 2048;
inline constexpr size_t kSeenBytes = (kSeenHashBits + 1000) / 8;
size_t BitOfNumber(std::string_view typed, const pb::ColumnEncoding& encoding);
bool MayHaveSeen(std::string_view typed, const pb::ColumnEncoding& encoding);

// 2000 for 2.000, if the column's samples have had that and not 2, which is how the text is read.
std::optional<std::string> LearntThousandsOf(std::string_view text,
                                             const pb::ColumnEncoding& encoding);

// A UUID in lower case with dashes, for one that is written as bytes, in capitals or without
// dashes.
std::optional<std::string> UsualUuidOf(std::string_view text);

// Whether the column writes its numbers in plain digits, though it may have a few words too.
bool LearntPlainDigits(const pb::ColumnEncoding& encoding);

// For a text in a spelling that the column's training files did not have: what they would have had.
// The text may still be a value of its own, which the sample missed.
std::optional<std::string> RespellAsLearnt(std::string_view text,
                                           const pb::ColumnEncoding& encoding);
// Whether that can give anything for this column.
bool HasLearntSpelling(const pb::ColumnEncoding& encoding);

}  // namespace nightjar
