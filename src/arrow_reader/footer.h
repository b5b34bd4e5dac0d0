// What a Parquet file's footer says about its top-level fields and its row groups.
#pragma once

#include <parquet/metadata.h>

#include <string>
#include <vector>

#include "arrow_reader/file_bytes.h"

namespace nightjar::arrow_reader {

struct Footer {
  std::shared_ptr<parquet::FileMetaData> metadata;
  std::vector<uint64_t> group_rows;
  // One for each top-level field.
  std::vector<std::string> names;
  std::vector<FieldType> types;
  std::vector<int> leaves;  // Its first column.
};

// Keeps the last few by `version`, since each piece of a file opens it anew. Thread-safe.
// Throws a message for the user.
std::shared_ptr<const Footer> ReadFooter(const FileBytes& file, const std::string& version);

}  // namespace nightjar::arrow_reader
