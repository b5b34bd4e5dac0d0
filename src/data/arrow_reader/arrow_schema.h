// Parquet has no durations and no 128-bit integers. Arrow and Polars store them as plain integers
// and bytes, and name their types in a schema of Arrow's, in the footer's key ARROW:schema.
#pragma once

#include "data/arrow_reader/messages.h"

namespace nightjar::arrow_reader {

// Marks such fields, given one type for each top-level field. A damaged schema marks no more.
void ApplyArrowSchema(std::string_view message, std::span<FieldType> types,
                      std::span<StoredType> stored);

}  // namespace nightjar::arrow_reader
