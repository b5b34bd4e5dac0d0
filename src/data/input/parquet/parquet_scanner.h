// One piece of a Parquet file, in batches that hold only the columns that its layout uses.
#pragma once

#include "data/input/parquet/parquet_file.h"
#include "data/input/text/file_layout.h"

namespace nightjar {

// A row is a record. Not thread-safe.
class ParquetScanner {
 public:
  // Reads only the footer.
  static absl::StatusOr<std::unique_ptr<ParquetScanner>> Open(const pb::InputSpec& spec,
                                                              Labels labels,
                                                              const pb::Piece& piece);

  const FileLayout& layout() const { return layout_; }
  const ParquetFile& file() const { return file_; }
  // The file's column for one of the layout's sources, as of the batch in hand.
  const ParquetColumn& column(const ValueSource& source) const;

  // Passes over up to `most` rows, and returns how many. It costs nothing until the next Fill.
  uint64_t Skip(uint64_t most);

  // Makes sure that the batch in hand holds the next row, unless the piece has ended.
  absl::Status Fill();
  // After Fill: the next row's place in the batch, and how many rows the batch has from there.
  size_t place() const { return row_ - batch_begin_; }
  size_t available() const { return row_ < batch_end_ ? batch_end_ - row_ : 0; }
  // Changes with each batch. Whoever keeps an EntryTable must see them all, from the first Fill.
  uint64_t batch_end() const { return batch_end_; }

  uint64_t row() const { return row_; }  // The next one, in the file and from 0.
  std::string Locate(uint64_t row) const;
  double progress() const {
    return static_cast<double>(row_ - begin_) / static_cast<double>(end_ - begin_ + 1);
  }

 private:
  ParquetScanner(std::string url, ParquetFile file, FileLayout layout)
      : url_(std::move(url)), file_(std::move(file)), layout_(std::move(layout)) {}

  absl::Status Use(const ValueSource& source, bool takes_lists);

  std::string url_;
  ParquetFile file_;
  FileLayout layout_;
  std::vector<uint32_t> fields_;
  std::vector<ParquetColumn> columns_;  // One for each of `fields_`.
  std::map<std::string, ParquetColumn> constants_;

  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t row_ = 0;
  uint64_t batch_begin_ = 0;
  uint64_t batch_end_ = 0;
};

}  // namespace nightjar
