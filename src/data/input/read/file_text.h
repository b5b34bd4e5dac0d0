// How much text a file holds, and the pieces that can be cut from it.
#pragma once

#include "data/input/archive/decompress.h"

namespace nightjar {

struct FileText {
  enum Storage { kUnknown, kPlain, kCompressed, kParquet };  // Small files are not looked into.
  Storage storage = kUnknown;
  uint64_t bytes = 0;  // After decompression, or by ParquetFile::row_bytes. At least 1.
  std::vector<uint64_t> row_groups;  // Where each but the first begins, in a Parquet file.

  // Where the row group that holds this offset begins.
  uint64_t RowGroupAt(uint64_t offset) const;

  // From `begin` up to `end` of this text, or to the real end if `end` reaches `bytes`.
  pb::Piece Cut(const BlobInfo& file, uint64_t begin, uint64_t end) const;
};

// The size of a large archive's text is estimated from its start.
absl::StatusOr<FileText> MeasureText(const BlobInfo& blob);
// One for each file. Of many files it measures some of each extension, and estimates the rest.
absl::StatusOr<std::vector<FileText>> MeasureTexts(std::span<const BlobInfo> files);

// One split that holds all of `files`, for a single reader.
pb::Split WholeFiles(std::span<const BlobInfo> files);

}  // namespace nightjar
