// A Parquet file, read a batch of rows at a time.
#pragma once

#include <map>
#include <set>

#include "data/input/parquet/chunk_decoder.h"
#include "data/input/parquet/parquet_footer.h"

namespace nightjar {

// An error for the user unless the file starts so.
absl::Status RequireParquet(const BlobInfo& blob);

// Not thread-safe. Errors name the file.
class ParquetFile {
 public:
  static absl::StatusOr<ParquetFile> Open(const BlobInfo& blob);

  // Of the top-level fields.
  const std::vector<std::string>& names() const { return footer_->names; }
  const std::vector<FieldType>& types() const { return footer_->types; }
  // The number of rows up to the end of each row group.
  const std::vector<uint64_t>& group_ends() const { return footer_->group_ends; }
  uint64_t rows() const { return group_ends().empty() ? 0 : group_ends().back(); }

  // Planning and sampling count bytes of text. For them, row r lies at offset r * row_bytes().
  uint64_t row_bytes() const { return 8 * std::clamp<uint64_t>(names().size(), 2, 32); }

  // Call these before Read.
  void SetDurationUnit(uint32_t field, int64_t ticks) { wanted_ticks_[field] = ticks; }
  void KeepInt128Bytes(uint32_t field) { byte_fields_.insert(field); }

  // Gives one column for each of `fields`, for some of the rows from `first` up to `end`, and
  // returns how many. They last until the next call, which must have the same `fields` and
  // `columns`, and is cheap if it goes on from there.
  absl::StatusOr<size_t> Read(uint64_t first, uint64_t end, std::span<const uint32_t> fields,
                              std::span<ParquetColumn> columns);

 private:
  ParquetFile() = default;

  absl::Status OpenGroup(uint64_t first, uint64_t end, std::span<const uint32_t> fields,
                         std::span<ParquetColumn> columns);
  absl::Status ForEachDecoder(std::span<const uint32_t> fields,
                              absl::FunctionRef<absl::Status(ChunkDecoder&)> call);
  absl::Status Blame(uint32_t field, const absl::Status& status) const;

  std::unique_ptr<PageSource> source_;
  std::shared_ptr<const ParquetFooter> footer_;
  std::map<uint32_t, int64_t> wanted_ticks_;
  std::set<uint32_t> byte_fields_;
  size_t group_ = 0;
  bool peeks_ = false;  // At a few rows of a remote group.
  std::vector<ChunkDecoder> decoders_;
  std::optional<uint64_t> next_row_;  // Of the decoders, unless their group has ended.
};

}  // namespace nightjar
