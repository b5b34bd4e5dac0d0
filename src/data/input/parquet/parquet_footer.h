// What a Parquet file's footer says about its top-level fields and its row groups.
#pragma once

#include "data/input/parquet/page_reader.h"
#include "data/input/parquet/plain_values.h"

namespace nightjar {

struct ParquetFooter {
  // One of each for a field.
  std::vector<std::string> names;
  std::vector<FieldType> types;
  std::vector<StoredType> stored;
  std::vector<uint64_t> group_ends;  // The number of rows up to the end of each row group.
  std::vector<ColumnChunk> chunks;   // By row group, and then by field.
};

// Keeps the last few, since each piece of a file opens it anew. Thread-safe. Corruption is
// kDataLoss.
absl::StatusOr<std::shared_ptr<const ParquetFooter>> ReadParquetFooter(const BlobInfo& blob);

}  // namespace nightjar
