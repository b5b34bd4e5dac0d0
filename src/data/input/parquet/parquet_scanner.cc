#include "data/input/parquet/parquet_scanner.h"

#include <absl/strings/str_cat.h>

#include "data/input/encode/values.h"

#include "data/input/encode/released_spellings.h"

namespace nightjar {

absl::StatusOr<std::unique_ptr<ParquetScanner>> ParquetScanner::Open(const pb::InputSpec& spec,
                                                                     Labels labels,
                                                                     const pb::Piece& piece) {
  NJ_ASSIGN_OR_RETURN(ParquetFile file,
                      ParquetFile::Open({piece.url(), piece.file_size(), piece.file_version()}));
  const pb::Dialect& dialect =
      piece.has_held_out_dialect() ? piece.held_out_dialect() : spec.dialect();
  // Spark writes a file for an empty partition, perhaps without columns.
  absl::StatusOr<FileLayout> found =
      file.rows() == 0 ? FileLayout{.columns = std::vector<ValueSource>(spec.columns_size())}
                       : LayoutOfNames(spec, dialect, labels, piece.url(), file.names());
  if (!found.ok()) {
    return absl::InvalidArgumentError(absl::StrCat(piece.url(), ": ", found.status().message()));
  }
  const auto row_at = [rows = file.rows(), bytes = file.row_bytes()](uint64_t offset) {
    return std::min(offset / bytes + (offset % bytes > 0 ? 1 : 0), rows);
  };
  std::unique_ptr<ParquetScanner> scanner(
      new ParquetScanner(piece.url(), std::move(file), *std::move(found)));
  // A piece that counts stored bytes is the whole file.
  scanner->begin_ = scanner->row_ = row_at(piece.begin());
  scanner->end_ = row_at(piece.compressed() ? piece.end() : UINT64_MAX);

  const FileLayout& layout = scanner->layout_;
  for (const auto* source : {&layout.label, &layout.weight, &layout.trials}) {
    if (*source) NJ_RETURN_IF_ERROR(scanner->Use(**source, false));
  }
  for (const auto& [name, ticks] : spec.duration_ticks()) {
    const ParquetFile& own = scanner->file_;
    const std::optional<uint32_t> field = NameIndex(own.names(), RivalNames(spec)).Find(name);
    if (field && ticks > 0 && own.types()[*field].is_duration)
      scanner->file_.SetDurationUnit(*field, ticks);
  }
  for (int column = 0; column < spec.encodings_size(); ++column) {
    const pb::ColumnEncoding& encoding = spec.encodings(column);
    const bool takes_lists = encoding.type() == pb::ColumnEncoding::LIST ||
                             encoding.type() == pb::ColumnEncoding::VECTOR ||
                             encoding.type() == pb::ColumnEncoding::CROSS ||
                             encoding.type() == pb::ColumnEncoding::TEXT || encoding.untyped() ||
                             spec.lists().contains(encoding.source());
    NJ_RETURN_IF_ERROR(scanner->Use(layout.columns[column], takes_lists));
    const std::optional<uint32_t> field = layout.columns[column].field;
    if (field && KeepsInt128Bytes(encoding)) scanner->file_.KeepInt128Bytes(*field);
    if (field && encoding.duration_ticks() > 0 && scanner->file_.types()[*field].is_duration) {
      scanner->file_.SetDurationUnit(*field, encoding.duration_ticks());
    }
  }
  return scanner;
}

absl::Status ParquetScanner::Use(const ValueSource& source, bool takes_lists) {
  if (!source.field) {
    constants_.try_emplace(source.constant, source.constant);
    return absl::OkStatus();
  }
  const FieldType& type = file_.types()[*source.field];
  const bool readable = type.kind != ValueKind::kNested && type.kind != ValueKind::kEncrypted;
  if (!readable || (type.is_list && !takes_lists)) {
    return absl::InvalidArgumentError(absl::StrCat(
        url_, ": the column ", Excerpt(file_.names()[*source.field]), " holds ", DescribeType(type),
        readable ? ", where single values are expected"
                 : ", which cannot be read. Write it as plain columns, or leave it out with "
                   "--ignore"));
  }
  if (std::ranges::count(fields_, *source.field) == 0) {
    fields_.push_back(*source.field);
    columns_.emplace_back();
  }
  return absl::OkStatus();
}

const ParquetColumn& ParquetScanner::column(const ValueSource& source) const {
  if (!source.field) return constants_.at(source.constant);
  return columns_[std::ranges::find(fields_, *source.field) - fields_.begin()];
}

uint64_t ParquetScanner::Skip(uint64_t most) {
  const uint64_t count = std::min(most, end_ - row_);
  row_ += count;
  return count;
}

absl::Status ParquetScanner::Fill() {
  if (row_ < batch_end_ || row_ == end_) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const size_t rows, file_.Read(row_, end_, fields_, columns_));
  batch_begin_ = row_;
  batch_end_ = row_ + rows;
  return absl::OkStatus();
}

std::string ParquetScanner::Locate(uint64_t row) const {
  return absl::StrCat(url_, ", row ", row + 1);
}

}  // namespace nightjar
