// Hashes of a file's rows that do not depend on how it was saved: on its compression, header,
// separator, quotes or line ends. Nor do they depend on which columns a job uses.
#pragma once

#include "data/input/parquet/parquet_file.h"
#include "data/input/text/record_scanner.h"

namespace nightjar::upgrade {

struct RowHash {
  uint64_t hash = 0;
  uint64_t bytes = 0;  // Of the row as a line of text.
};

// Not thread-safe.
class RowHashes {
 public:
  // Parquet takes this many times as long as text of the same size.
  static constexpr uint64_t kParquetCost = 8;

  // Covers the rows that begin in the first `bytes` of text, or what Parquet gives for that cost.
  static absl::StatusOr<RowHashes> Open(const pb::InputSpec& spec, const BlobInfo& file,
                                        uint64_t bytes);

  // Nothing at the end. Lines that lack fields, like the last of a file cut short, are left out.
  absl::StatusOr<std::optional<RowHash>> Next();

  // Then the first call of Next may fetch a whole row group.
  bool is_parquet() const { return parquet_.has_value(); }
  // After the end: whether that was the file's.
  bool saw_all() const { return saw_all_; }

 private:
  explicit RowHashes(uint64_t bytes) : limit_(bytes) {}

  absl::Status OpenParquet(const BlobInfo& file);
  absl::StatusOr<bool> ReadText();
  absl::StatusOr<bool> ReadParquet();
  void Add(std::string_view line);

  uint64_t limit_;
  bool saw_all_ = true;
  std::vector<RowHash> batch_;
  size_t taken_ = 0;
  std::string line_;

  std::unique_ptr<RecordScanner> text_;

  std::optional<ParquetFile> parquet_;
  std::vector<uint32_t> fields_;
  std::vector<ParquetColumn> columns_;
  std::vector<ValueTexts> values_;
  uint64_t row_ = 0;
};

}  // namespace nightjar::upgrade
