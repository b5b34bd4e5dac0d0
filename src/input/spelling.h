// Notices categories that a spreadsheet or a data frame has rewritten. Their features would all be
// unknown to the model, which would score the rows as if the column were not there.
#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "protocol/schema.pb.h"

namespace nightjar {

pb::ColumnEncoding::Spelling FindSpelling(std::span<const std::string> values);

// Refuses long ids that were rounded, such as 1.23457E+11.
absl::Status CheckIdsAreWhole(std::span<const std::string> values, const std::string& column);

// Refuses scored values that are spelt otherwise than the training files' were. Values that are
// merely new pass.
absl::Status CheckSpelling(std::span<const std::string> values, const pb::ColumnEncoding& encoding);

}  // namespace nightjar
