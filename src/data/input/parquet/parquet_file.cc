#include "data/input/parquet/parquet_file.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>

#include "data/input/archive/decompress.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

// Requests are slow, so a remote row group is fetched in blocks of this much for all its columns.
constexpr uint64_t kBlocksBytes = 48 << 20;
// A sample of a large row group needs only one page of each column, the headers before it, and the
// start of its dictionary. It fetches them as it meets them, for several columns at once.
constexpr uint64_t kMostPeekedRows = 16'384;
constexpr uint64_t kLeastPeekedGroupRows = 65'536;
constexpr size_t kPeekingThreads = 8;

// The largest size of block that keeps to that. Small chunks leave their room to large ones.
uint64_t BlockBytes(std::span<const ChunkBytes::Range> ranges) {
  constexpr uint64_t kLeastBlockBytes = 256 << 10;
  std::vector<uint64_t> sizes;
  for (const ChunkBytes::Range& range : ranges) sizes.push_back(range.likely_end - range.begin);
  std::ranges::sort(sizes);
  uint64_t room = kBlocksBytes;
  for (size_t left = sizes.size(); const uint64_t size : sizes) {
    if (size > room / left) return std::max(room / left, kLeastBlockBytes);
    room -= size;
    --left;
  }
  return kBlocksBytes;
}

absl::Status Unreadable(const BlobInfo& blob, std::string_view place, const absl::Status& status) {
  if (!absl::IsDataLoss(status)) return status;
  return absl::DataLossError(absl::StrCat("cannot read the Parquet file ", blob.url, ": ",
                                          std::string(place), status.message()));
}

}  // namespace

// After the magic bytes comes a page's header or, if that is encrypted, its length.
absl::Status RequireParquet(const BlobInfo& blob) {
  NJ_ASSIGN_OR_RETURN(const std::string start, ReadBlobRange(blob, 0, 10));
  if (StartsLikeParquet(start)) return absl::OkStatus();
  return absl::InvalidArgumentError(blob.url + " is not a Parquet file");
}

absl::StatusOr<ParquetFile> ParquetFile::Open(const BlobInfo& blob) {
  auto footer = ReadParquetFooter(blob);
  if (!footer.ok()) return Unreadable(blob, "", footer.status());
  ParquetFile file;
  file.footer_ = *std::move(footer);
  file.source_ = std::make_unique<PageSource>();
  file.source_->blob = blob;
  return file;
}

absl::StatusOr<size_t> ParquetFile::Read(uint64_t first, uint64_t end,
                                         std::span<const uint32_t> fields,
                                         std::span<ParquetColumn> columns) {
  absl::Status status =
      next_row_ == first ? absl::OkStatus() : OpenGroup(first, end, fields, columns);
  const size_t rows = std::min({end - first, group_ends()[group_] - first, kParquetBatchRows});
  if (status.ok()) {
    status = ForEachDecoder(fields, [rows](ChunkDecoder& decoder) { return decoder.Read(rows); });
  }
  // A write sets the time before it changes the bytes.
  if (std::exchange(source_->unchecked, false)) {
    NJ_RETURN_IF_ERROR(CheckUnchanged({&source_->blob, 1}));
  }
  next_row_.reset();
  NJ_RETURN_IF_ERROR(status);
  if (first + rows < group_ends()[group_]) next_row_ = first + rows;
  return rows;
}

absl::Status ParquetFile::OpenGroup(uint64_t first, uint64_t end, std::span<const uint32_t> fields,
                                    std::span<ParquetColumn> columns) {
  const BlobInfo& blob = source_->blob;
  group_ = std::ranges::upper_bound(group_ends(), first) - group_ends().begin();
  const uint64_t begin = group_ == 0 ? 0 : group_ends()[group_ - 1];
  const uint64_t rows = group_ends()[group_] - begin;
  end = std::min(end, begin + rows);
  decoders_.clear();
  source_->blocks_coming = 0;
  if (!IsRemoteUrl(blob.url) && !source_->local) {
    NJ_ASSIGN_OR_RETURN(source_->local, OpenFile::Open(blob.url, O_RDONLY));
  }

  const auto chunk_of = [&](size_t i) -> auto& {
    return footer_->chunks[group_ * names().size() + fields[i]];
  };
  peeks_ = !source_->local && end - first <= kMostPeekedRows && rows >= kLeastPeekedGroupRows;
  const double share = static_cast<double>(end - begin) / static_cast<double>(rows);
  std::vector<ChunkBytes::Range> ranges;
  for (size_t i = 0; i < fields.size(); ++i) {
    const ColumnChunk& chunk = chunk_of(i);
    if (chunk.begin > blob.size || chunk.bytes > blob.size) {
      return Blame(fields[i], absl::DataLossError("it lies outside the file"));
    }
    if (!types()[fields[i]].is_list && chunk.values != rows) {
      return Blame(fields[i], absl::DataLossError("it does not have one value for each row"));
    }
    const uint64_t bytes = std::min(chunk.bytes, blob.size - chunk.begin);
    const uint64_t likely = std::min(
        bytes, chunk.dictionary_bytes + static_cast<uint64_t>(share * static_cast<double>(bytes)));
    ranges.push_back({chunk.begin, chunk.begin + (peeks_ ? 0 : likely), chunk.begin + bytes});
  }
  std::vector<ChunkBytes> chunks;
  const uint64_t block = peeks_ ? kSmallBlockBytes : BlockBytes(ranges);
  for (const ChunkBytes::Range& range : ranges) chunks.emplace_back(*source_, range, block);
  if (!source_->local && !peeks_) NJ_RETURN_IF_ERROR(ChunkBytes::FetchFirstBlocks(chunks));

  decoders_.reserve(fields.size());
  for (size_t i = 0; i < fields.size(); ++i) {
    auto stored = footer_->stored[fields[i]];
    if (wanted_ticks_.contains(fields[i])) stored.wanted_ticks = wanted_ticks_[fields[i]];
    FieldType type = types()[fields[i]];
    if (stored.is_int128 && byte_fields_.contains(fields[i])) type.kind = ValueKind::kText;
    decoders_.emplace_back(type, stored, PageReader(std::move(chunks[i]), chunk_of(i)),
                           chunk_of(i).values, columns[i]);
  }
  return ForEachDecoder(
      fields, [&](ChunkDecoder& decoder) { return decoder.Seek(first - begin, end - first); });
}

absl::Status ParquetFile::ForEachDecoder(std::span<const uint32_t> fields,
                                         absl::FunctionRef<absl::Status(ChunkDecoder&)> call) {
  const auto one = [&](size_t i) {
    if (!peeks_ && i + 1 < decoders_.size()) decoders_[i + 1].Prefetch();
    return Blame(fields[i], call(decoders_[i]));
  };
  return ForEachInParallel(fields.size(), one, peeks_ ? kPeekingThreads : 1);
}

absl::Status ParquetFile::Blame(uint32_t field, const absl::Status& status) const {
  if (status.ok()) return status;
  return Unreadable(source_->blob,
                    absl::StrCat("column ", Excerpt(names()[field]), " of row group ", group_ + 1,
                                 " is corrupt: "),
                    status);
}

}  // namespace nightjar
