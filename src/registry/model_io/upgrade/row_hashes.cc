#include "registry/model_io/upgrade/row_hashes.h"

#include <absl/strings/str_join.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "data/input/read/file_text.h"
#include "data/input/text/parser.h"

namespace nightjar::upgrade {
namespace {

constexpr uint64_t kLeastFetchBytes = 64 << 10;  // A block of zstd, which is read whole.
constexpr uint64_t kLeastParquetRows = 512;
// Blank lines may lie between the last row and the limit, so a row this near it may not be the
// last.
constexpr uint64_t kMarginBytes = 4 << 10;

}  // namespace

absl::StatusOr<RowHashes> RowHashes::Open(const pb::InputSpec& spec, const BlobInfo& file,
                                          uint64_t bytes) {
  RowHashes rows(bytes);
  absl::StatusOr<TextStream> text = OpenText(file, std::max(bytes / 4, kLeastFetchBytes));
  if (IsParquetRefusal(text.status())) {
    NJ_RETURN_IF_ERROR(rows.OpenParquet(file));
    return rows;
  }
  NJ_RETURN_IF_ERROR(text.status());
  const pb::Piece piece = FileText{FileText::kCompressed, UINT64_MAX}.Cut(file, 0, bytes);
  NJ_ASSIGN_OR_RETURN(rows.text_,
                      RecordScanner::Open(spec, Labels::kRequired, piece, *std::move(text)));
  rows.saw_all_ = rows.text_->layout().data_begin + kMarginBytes < bytes;
  return rows;
}

absl::Status RowHashes::OpenParquet(const BlobInfo& file) {
  NJ_ASSIGN_OR_RETURN(parquet_, ParquetFile::Open(file));
  for (uint32_t field = 0; field < parquet_->types().size(); ++field) {
    if (parquet_->types()[field].kind < ValueKind::kNested) fields_.push_back(field);
  }
  columns_.resize(fields_.size());
  values_.resize(fields_.size());
  const uint64_t rows = std::max(limit_ / kParquetCost / parquet_->row_bytes(), kLeastParquetRows);
  limit_ = std::min(rows, parquet_->rows());
  saw_all_ = limit_ == parquet_->rows();
  return absl::OkStatus();
}

absl::StatusOr<std::optional<RowHash>> RowHashes::Next() {
  while (taken_ == batch_.size()) {
    batch_.clear();
    taken_ = 0;
    NJ_ASSIGN_OR_RETURN(const bool more, parquet_ ? ReadParquet() : ReadText());
    if (!more) return std::nullopt;
  }
  return batch_[taken_++];
}

void RowHashes::Add(std::string_view line) {
  batch_.push_back({XXH3_64bits(line.data(), line.size()), line.size() + 1});
}

// Rows are hashed as their values with tabs between them.
absl::StatusOr<bool> RowHashes::ReadText() {
  std::array<Record, kBatchRecords> records{};
  NJ_ASSIGN_OR_RETURN(const size_t count, text_->Next(records));
  const FileLayout& layout = text_->layout();
  const Syntax& syntax = layout.syntax;
  for (const Record& record : std::span(records).first(count)) {
    saw_all_ = record.size > 0 && record.offset + record.size + kMarginBytes < limit_;
    std::string_view line = record.text();
    if (layout.fields == 0) {  // libsvm.
      Add(line);
      continue;
    }
    if (syntax.separator.size() > 1 || line.find(syntax.opener()) != kNone) {
      line = line_ = absl::StrJoin(ValuesOf(line, syntax), "\t");
    } else if (const char separator = syntax.separator[0]; separator != '\t') {
      std::transform(line.begin(), line.end(), record.data,
                     [separator](char byte) { return byte == separator ? '\t' : byte; });
    }
    uint32_t fields = 1;
    for (const char byte : line) fields += byte == '\t' ? 1 : 0;
    if (fields >= layout.fields) Add(line);
  }
  return count > 0;
}

absl::StatusOr<bool> RowHashes::ReadParquet() {
  if (row_ == limit_) return false;
  NJ_ASSIGN_OR_RETURN(const size_t rows, parquet_->Read(row_, limit_, fields_, columns_));
  for (size_t i = 0; i < columns_.size(); ++i) values_[i].Update(columns_[i]);
  for (size_t row = 0; row < rows; ++row) {
    line_.clear();
    for (size_t i = 0; i < columns_.size(); ++i) {
      if (i > 0) line_ += '\t';
      const ParquetColumn& column = columns_[i];
      auto [item, end] = column.is_list() ? column.ItemsOf(row) : std::pair(row, row + 1);
      for (; item < end; ++item) {
        line_ += values_[i][column.index(item)];
        if (item + 1 < end) line_ += ',';
      }
    }
    Add(line_);
  }
  row_ += rows;
  return rows > 0;
}

}  // namespace nightjar::upgrade
