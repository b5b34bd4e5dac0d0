// What a sample of a column's values shows of its vectors.
#pragma once

#include "base/status.h"
#include "data/input/schema/column_types.h"

namespace nightjar {

// For a column that the user calls a vector. Its width is the commonest length of the values.
absl::StatusOr<pb::VectorShape> MeasureVectors(const ColumnSample& column);

// Refuses a sample of a VECTOR column in which most vectors do not fit. A few are damaged lines.
absl::Status CheckVectorsFit(std::span<const std::string> values,
                             const pb::ColumnEncoding& encoding);

// The values' width if they plainly are vectors, and otherwise 0. That takes three or more numbers
// in nearly every value, always as many, and among them more fractions than a list of sizes has.
size_t WidthOfPlainVectors(std::span<const std::string> values);

}  // namespace nightjar
