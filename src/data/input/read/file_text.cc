#include "data/input/read/file_text.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "data/input/archive/decompressor.h"
#include "data/input/parquet/parquet_file.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

constexpr size_t kFilesAlwaysMeasured = 64;
constexpr size_t kMeasuredOfEachKind = 16;

// Files that were not looked into are taken to be like those of their kind that were.
void EstimateFromKind(std::span<const BlobInfo> files, std::span<const size_t> kind,
                      std::span<FileText> texts) {
  double stored = 0;
  double text = 0;
  for (const size_t index : kind) {
    if (texts[index].storage == FileText::kUnknown) continue;
    stored += static_cast<double>(files[index].size);
    text += static_cast<double>(texts[index].bytes);
  }
  for (const size_t index : kind) {
    if (texts[index].storage != FileText::kUnknown) continue;
    texts[index].bytes = std::ceil(static_cast<double>(files[index].size) * (text / stored));
  }
}

absl::StatusOr<FileText> MeasureParquet(const BlobInfo& blob) {
  NJ_ASSIGN_OR_RETURN(const ParquetFile file, ParquetFile::Open(blob));
  FileText text{FileText::kParquet, std::max<uint64_t>(file.rows() * file.row_bytes(), 1)};
  for (const uint64_t end : file.group_ends()) {
    if (end > 0 && end < file.rows()) text.row_groups.push_back(end * file.row_bytes());
  }
  return text;
}

}  // namespace

uint64_t FileText::RowGroupAt(uint64_t offset) const {
  const auto after = std::ranges::upper_bound(row_groups, offset);
  return after == row_groups.begin() ? 0 : *std::prev(after);
}

pb::Piece FileText::Cut(const BlobInfo& file, uint64_t begin, uint64_t end) const {
  pb::Piece piece;
  piece.set_url(file.url);
  piece.set_file_size(file.size);
  piece.set_file_version(file.version);
  piece.set_compressed(storage == kCompressed || storage == kParquet);
  piece.set_parquet(storage == kParquet);
  piece.set_begin(begin);
  piece.set_end(end < bytes ? end : piece.compressed() ? UINT64_MAX : file.size);
  return piece;
}

absl::StatusOr<FileText> MeasureText(const BlobInfo& blob) {
  constexpr size_t kSampleBytes = 2 << 20;  // Many of zstd's blocks, which it reads whole.
  absl::StatusOr<TextStream> opened = OpenText(blob, 0);
  if (IsParquetRefusal(opened.status())) return MeasureParquet(blob);
  NJ_ASSIGN_OR_RETURN(const TextStream stream, std::move(opened));
  if (!stream.compressed) return FileText{FileText::kPlain, blob.size};
  Bytes text;
  NJ_ASSIGN_OR_RETURN(const size_t count,
                      ReadFully(*stream.reader, {text.Extend(kSampleBytes), kSampleBytes}));
  const uint64_t stored = dynamic_cast<const Decompressor&>(*stream.reader).stored_offset();
  const double scale = static_cast<double>(blob.size) / static_cast<double>(stored);
  return FileText{FileText::kCompressed,
                  std::max<uint64_t>(std::llround(static_cast<double>(count) * scale), 1)};
}

absl::StatusOr<std::vector<FileText>> MeasureTexts(std::span<const BlobInfo> files) {
  absl::flat_hash_map<std::string_view, std::vector<size_t>> kinds;  // By extension.
  for (size_t index = 0; index < files.size(); ++index) {
    const std::string_view url = files[index].url;
    const std::string_view extension = url.substr(std::min(url.rfind('.'), url.size()));
    const bool named = extension.find_first_of("/0123456789") == std::string_view::npos;
    kinds[named ? extension : ""].push_back(index);
  }
  std::vector<size_t> measured;
  for (const auto& [extension, kind] : kinds) {
    const size_t count = files.size() <= kFilesAlwaysMeasured
                             ? kind.size()
                             : std::min(kind.size(), kMeasuredOfEachKind);
    for (size_t i = 0; i < count; ++i) measured.push_back(kind[i * kind.size() / count]);
  }
  std::ranges::sort(measured);
  std::vector<FileText> texts(files.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(measured.size(), [&](size_t index) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(texts[measured[index]], MeasureText(files[measured[index]]));
    return absl::OkStatus();
  }));
  for (const auto& [extension, kind] : kinds) EstimateFromKind(files, kind, texts);
  return texts;
}

pb::Split WholeFiles(std::span<const BlobInfo> files) {
  pb::Split split;
  for (const BlobInfo& file : files) *split.add_pieces() = FileText{}.Cut(file, 0, UINT64_MAX);
  return split;
}

}  // namespace nightjar
