// Notices categories that a spreadsheet or a data frame has rewritten. Their features would all be
// unknown to the model, which would score the rows as if the column were not there.
#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "job/schema.pb.h"

namespace nightjar {

bool IsWhole(const std::string& text);  // A number, however it is written.
bool IsUuid(const std::string& text);   // In lower case, with dashes.

// Notes how the training files write a category.
void NoteSpelling(std::span<const std::string> values, pb::ColumnEncoding& encoding);

// For the first night on which a category has numbers: whether 007 and 7 are to be one value. They
// are, unless it has one number in two spellings, or the numbers are few among words.
bool ZerosMeanNothing(std::span<const std::string> values);

// Raises `longest_padded`.
void NotePaddedLength(std::span<const std::string> values, pb::ColumnEncoding& encoding);

// Refuses long ids that were rounded, by a spreadsheet to 1.23457E+11 or by being stored as floats.
absl::Status CheckIdsAreWhole(std::span<const std::string> values, const std::string& column);

// Refuses scored values that are only words, such as WAHR and FALSCH, for a category of numbers or
// of true and false. A request's few rows may well have only new words.
absl::Status CheckKindRemains(std::span<const std::string> values,
                              const pb::ColumnEncoding& encoding);

// Refuses scored values that are spelt otherwise than the training files' were. Values that are
// merely new pass.
absl::Status CheckSpelling(std::span<const std::string> values, const pb::ColumnEncoding& encoding);

}  // namespace nightjar
