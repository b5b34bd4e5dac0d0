// Every interface reads a typed value of a category or a list as the text that the column's first
// files had for it, or refuses it. data/input/schema/typed_forms.h settles which.
#pragma once

#include "base/status.h"
#include "data/input/encode/column_encoder.h"

namespace nightjar {

// False and true, for each form from LOWER_TRUTH on.
inline constexpr std::array<std::array<std::string_view, 2>, 3> kTruthWords{
    {{"false", "true"}, {"False", "True"}, {"FALSE", "TRUE"}}};
inline constexpr double kLargestFloatId = 0x1p24;

inline bool IsTruthForm(pb::ColumnEncoding::Form form) {
  return form >= pb::ColumnEncoding::LOWER_TRUTH && form <= pb::ColumnEncoding::UPPER_TRUTH;
}

// Otherwise nothing says that a value in the usual spelling would be unknown.
inline bool KnowsItsTexts(const pb::ColumnEncoding& encoding) {
  return encoding.form() != pb::ColumnEncoding::UNNOTED && !encoding.untyped() &&
         !encoding.passing();
}

// Whether it has only whole numbers. Until it is settled, the latest night says so.
inline bool HoldsIntegers(const pb::ColumnEncoding& encoding) {
  return encoding.settled() ? encoding.form() == pb::ColumnEncoding::INTEGERS
                            : HasWholeSpelling(encoding);
}

// The entry of `doubted_numbers` that stands for every number of this one's shape: #.# for 4.1.
std::string ShapeOfNumber(std::string_view typed);
// The entry for this number alone: its shape, a space and its hash. The number may be a user's id,
// which must not be published.
std::string DoubtOfNumber(std::string_view typed);
std::string DoubtOfHash(std::string_view shape, uint64_t hash);
// Adds such entries. Over eight numbers of one shape are replaced by the shape.
void AddDoubts(std::vector<std::string> doubts, pb::ColumnEncoding& encoding);
// Whether the training files have written this typed number otherwise, as 4.10 for 4.1.
bool IsInDoubt(std::string_view typed, const pb::ColumnEncoding& encoding);

// The number that a program would hold for the text, spelt as a typed one is.
std::optional<std::string> RetypeNumber(std::string_view text);
// Whether a value or item gets the feature of `typed`, which RetypeNumber gave for it. Nothing if
// that typed number is refused anyway.
std::optional<bool> IsSpeltAsTyped(std::string_view text, std::string_view typed,
                                   const ColumnEncoder& encoder);

// Whether any typed integer may be refused, or have another text than its digits.
inline bool RespellsIntegers(const pb::ColumnEncoding& encoding) {
  return encoding.kind() == pb::ColumnEncoding::TEXTS || encoding.has_written_numbers() ||
         encoding.written_digits() > 0 || !encoding.doubted_numbers().empty() ||
         !encoding.written_numbers().empty();
}

// Whether a number has no more digits than a 32-bit float is written with.
bool FitsFloat(std::string_view number);

// Whether a value is an id of this column that has lost digits by being held as a float.
bool IsRoundedId(uint64_t word, FieldType type, const pb::ColumnEncoding& encoding);

// The text that the training files would have had for a typed value of this category, or for an
// item of this list. The error names the column. The result may lie in `buffer`.
absl::StatusOr<std::string_view> SpellAsLearnt(uint64_t word, FieldType type,
                                               const pb::ColumnEncoding& encoding,
                                               SpellingBuffer& buffer);

// The same for the digits of a whole number, which may have any length.
absl::StatusOr<std::string_view> SpellWholeAsLearnt(std::string_view digits,
                                                    const pb::ColumnEncoding& encoding,
                                                    SpellingBuffer& buffer);

// The same for the text of a DECIMAL.
absl::StatusOr<std::string_view> SpellDecimalAsLearnt(std::string_view text,
                                                      const pb::ColumnEncoding& encoding,
                                                      SpellingBuffer& buffer);

// These refuse a typed UUID, and a column of 16-bit floats, that cannot give the learnt text.
absl::Status CheckUuid(std::string_view text, const pb::ColumnEncoding& encoding);
absl::Status CheckHalf(const pb::ColumnEncoding& encoding);

}  // namespace nightjar
