// Notices categories that a spreadsheet or a data frame has rewritten. Their features would all be
// unknown to the model, which would score the rows as if the column were not there.
#pragma once

#include <map>
#include <span>
#include <string>

#include "base/status.h"
#include "job/schema.pb.h"

namespace nightjar {

bool IsWhole(const std::string& text);   // A number, however it is written.
bool IsPadded(const std::string& text);  // A whole number with a leading zero.
bool IsUuid(const std::string& text);    // In lower case, with dashes.

// The first night on which a category has numbers settles whether 007 and 7 are one value. If it
// `may_be_codes`, they are, unless it has one number in two spellings or few numbers among words.
void SettleZeros(std::span<const std::string> values, bool may_be_codes,
                 pb::ColumnEncoding& encoding);

// Notes which of the encoder's rules for rewriting text matter to these values. A model scores a
// custom worker's encoded rows only if the two agree on those rules.
void NoteRewrites(std::span<const std::string> values, pb::ColumnEncoding& encoding);

inline bool HoldsTexts(const pb::ColumnEncoding& encoding) {
  return encoding.type() == pb::ColumnEncoding::CATEGORY ||
         encoding.type() == pb::ColumnEncoding::LIST;
}

// The values of a category, or the items of a list.
std::vector<std::string> ValuesOrItems(std::span<const std::string> values,
                                       const pb::ColumnEncoding& encoding);

// Notes how tonight's files write those.
void NoteSpelling(std::span<const std::string> values, pb::ColumnEncoding& encoding);

// Refuses a scored file's column that is spelt otherwise than the training files' was. Values that
// are merely new pass.
absl::Status CheckSpelling(std::span<const std::string> column, const pb::ColumnEncoding& encoding);

// CheckSpelling needs ten values to tell. Of a smaller file, these are the values that the model's
// weights must judge one by one: see serving/predict/spelling_check.h.
std::vector<std::string> FindOddSpellings(std::span<const std::string> column,
                                          const pb::ColumnEncoding& encoding);

// Values of a scored file that may stand for other texts: 2.000 for 2000, or 2134 for a code that
// training had as 02134. Only the model's weights can tell: see serving/predict/other_readings.h.
using OtherReadings = std::map<std::string, std::string>;
OtherReadings FindOtherReadings(std::span<const std::string> column,
                                const pb::ColumnEncoding& encoding);

// For a column of the kind `number`: refuses 1.234 beside 2,5.
absl::Status CheckPointsAreDecimal(std::span<const std::string> column,
                                   const pb::ColumnEncoding& encoding);
// Whether it has fractions such as 2.5, and none such as 2,5.
bool HasOnlyDecimalPoints(std::span<const std::string> values);

// Refuses long ids that were rounded, by a spreadsheet to 1.23457E+11 or by being stored as floats.
absl::Status CheckIdsAreWhole(std::span<const std::string> values, const std::string& column);

}  // namespace nightjar
