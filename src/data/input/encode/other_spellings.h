// Undoes what spreadsheets, data frames and other programs do to the text of a category or an item.
#pragma once

#include <optional>
#include <string>

#include "job/schema.pb.h"

namespace nightjar {

// The digits of a whole number that is written otherwise: 1,234 or 1.234 or ="1234", or true for 1.
std::optional<std::string> PlainDigitsOf(std::string_view text);

// 2000 for 2.000. The encoder reads that text as 2, since a decimal writes 2 so.
std::optional<std::string> ThousandsOf(std::string_view text);

// Whether the points of a text such as 1.234 may group thousands. They do where 2,5 is a fraction.
bool MayGroupByPoints(std::string_view text);
// Why a column of the kind `number` that has decimal commas refuses such a text.
std::string GroupedByPointsFault(const std::string& column, std::string_view text);

// A UUID in lower case with dashes, for one that is written as bytes, in capitals or without
// dashes.
std::optional<std::string> UsualUuidOf(std::string_view text);

// Whether the column writes its numbers in plain digits, though it may have a few words too.
bool LearntPlainDigits(const pb::ColumnEncoding& encoding);

// For a text in a spelling that the column's training files did not have: what they would have had.
// The text may still be a value of its own, which the sample missed.
std::optional<std::string> RespellAsLearnt(std::string_view text,
                                           const pb::ColumnEncoding& encoding);
// Whether that gives anything, or the text is a date in another layout than the column's.
bool MayBeRespelt(std::string_view text, const pb::ColumnEncoding& encoding);
// Whether that can hold for any text of this column.
bool HasLearntSpelling(const pb::ColumnEncoding& encoding);

}  // namespace nightjar
