// A Parquet file, as decoded by the parquet-reader program (src/arrow_reader). A process starts one
// such program when it first meets Parquet, and fetches the files' bytes for it.
#pragma once

#include "blob/blob.h"
#include "input/parquet_column.h"
#include "os/descriptor.h"

namespace nightjar {

// Whether a file's first ten bytes are those of Parquet, sound or not.
bool StartsLikeParquet(std::string_view start);

// An error for the user unless the file starts so.
absl::Status RequireParquet(const BlobInfo& blob);

// Judges by the first path: by its name, or else by its first file.
bool IsParquetInput(const std::vector<std::string>& paths);

// Lets the program end, for a process that is about to wait for all its children.
void StopParquetReader();

// Not thread-safe. Errors name the file.
class ParquetFile {
 public:
  static absl::StatusOr<ParquetFile> Open(const BlobInfo& blob);

  // Of the top-level fields.
  const std::vector<std::string>& names() const { return names_; }
  const std::vector<FieldType>& types() const { return types_; }
  // The number of rows up to the end of each row group.
  const std::vector<uint64_t>& group_ends() const { return group_ends_; }
  uint64_t rows() const { return group_ends_.empty() ? 0 : group_ends_.back(); }

  // Planning and sampling count bytes of text. For them, row r lies at offset r * row_bytes().
  uint64_t row_bytes() const { return 8 * std::clamp<uint64_t>(names_.size(), 2, 32); }

  // Gives one column for each of `fields`, for some of the rows from `first` up to `end`, and
  // returns how many. They last until the next call, which is cheap if it goes on from there.
  absl::StatusOr<size_t> Read(uint64_t first, uint64_t end, std::span<const uint32_t> fields,
                              std::span<ParquetColumn> columns);

 private:
  explicit ParquetFile(BlobInfo blob) : blob_(std::move(blob)) {}

  absl::Status Connect();
  absl::Status Exchange();
  absl::Status Await();
  absl::Status SendRanges();
  absl::Status OutlastReader(absl::FunctionRef<absl::Status()> attempt);

  BlobInfo blob_;
  Descriptor socket_;
  arrow_reader::Message message_;
  std::vector<std::string> names_;
  std::vector<FieldType> types_;
  std::vector<uint64_t> group_ends_;
  std::optional<uint64_t> scanned_;  // The row that the next batch starts with.
};

}  // namespace nightjar
