#include "input/decompress.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "blob/parallel.h"
#include "input/decompressor.h"
#include "input/parquet_file.h"

namespace nightjar {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMagicBytes = 10;
constexpr size_t kFilesAlwaysMeasured = 64;
constexpr size_t kMeasuredOfEachKind = 16;

// Gives back the bytes that were read to recognise the file, then the rest.
class RewoundReader : public BlobReader {
 public:
  RewoundReader(std::string start, std::unique_ptr<BlobReader> rest)
      : start_(std::move(start)), rest_(std::move(rest)) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer) override {
    if (start_.empty()) return rest_->Read(buffer);
    const size_t count = start_.copy(buffer.data(), buffer.size());
    start_.erase(0, count);
    return count;
  }
  std::span<char> Borrow() override { return start_.empty() ? rest_->Borrow() : std::span<char>(); }
  void Prefetch(size_t bytes) override { rest_->Prefetch(bytes); }

 private:
  std::string start_;
  std::unique_ptr<BlobReader> rest_;
};

bool IsZstd(std::string_view start) {
  const bool skippable =
      start.size() >= 4 && (start[0] & 0xf0) == 0x50 && start.substr(1, 3) == "\x2a\x4d\x18";
  return skippable || start.starts_with("\x28\xb5\x2f\xfd");
}

absl::Status RefuseOtherFormats(const std::string& url, std::string_view start) {
  if (StartsLikeParquet(start)) return absl::UnimplementedError(url + " is a Parquet file");
  static constexpr std::array<std::pair<std::string_view, const char*>, 8> kFormats{{
      {"BZh91AY&SY", "a bzip2 archive"},
      {"\xfd\x37zXZ", "an xz archive"},
      {"\x04\x22\x4d\x18", "an lz4 archive"},
      {"PK\x03\x04", "a zip archive or a spreadsheet"},
      {"Obj\x01", "an Avro file"},
      {"\xff\xfe", "UTF-16 or UTF-32 text"},
      {"\xfe\xff", "UTF-16 text"},
      {"\0\0\xfe\xff"sv, "UTF-32 text"},
  }};
  for (const auto& [magic, name] : kFormats) {
    if (!start.starts_with(magic)) continue;
    return absl::InvalidArgumentError(url + " is " + name +
                                      "; convert it to UTF-8 text, plain or with gzip or zstd");
  }
  return absl::OkStatus();
}

absl::Status Discard(BlobReader& reader, uint64_t bytes) {
  std::vector<char> block(std::min<uint64_t>(bytes, 128 << 10));
  for (size_t count = 1; bytes > 0 && count > 0; bytes -= count) {
    NJ_ASSIGN_OR_RETURN(count, reader.Read({block.data(), std::min(bytes, block.size())}));
  }
  return absl::OkStatus();
}

// The text from `point.text_offset`.
absl::StatusOr<std::unique_ptr<BlobReader>> Restart(const BlobInfo& blob,
                                                    const pb::RestartPoint& point) {
  const pb::Piece& place = point.state();
  const BlobInfo file{place.url(), place.file_size(), place.file_version()};
  std::unique_ptr<BlobReader> packed;
  if (point.has_state()) {
    NJ_ASSIGN_OR_RETURN(packed, OpenBlob(file, place.begin(), place.end()));
  }
  NJ_ASSIGN_OR_RETURN(auto stored, OpenBlob(blob, point.stored_offset(), point.stored_end()));
  auto reader = (point.zstd() ? MakeZstdReader : MakeGzipReader)(std::move(stored), blob);
  NJ_RETURN_IF_ERROR(reader->Restart(point, *MakeZstdReader(std::move(packed), file)));
  return reader;
}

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

absl::StatusOr<TextStream> OpenText(const BlobInfo& blob, uint64_t likely_end) {
  NJ_ASSIGN_OR_RETURN(auto rest, OpenBlob(blob, 0, likely_end));
  std::string start(kMagicBytes, '\0');
  NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(*rest, start));
  start.resize(count);
  NJ_RETURN_IF_ERROR(RefuseOtherFormats(blob.url, start));
  auto stored = std::make_unique<RewoundReader>(start, std::move(rest));
  if (start.starts_with("\x1f\x8b")) {
    return TextStream{MakeGzipReader(std::move(stored), blob), true};
  }
  if (IsZstd(start)) return TextStream{MakeZstdReader(std::move(stored), blob), true, true};
  return TextStream{std::move(stored), false};
}

absl::StatusOr<std::unique_ptr<BlobReader>> OpenTextAt(const BlobInfo& blob,
                                                       const pb::RestartPoint& point) {
  absl::StatusOr<std::unique_ptr<BlobReader>> reader = Restart(blob, point);
  uint64_t offset = point.text_offset();
  if (!reader.ok()) {
    spdlog::warn("decompressing {} from its start, for want of its restart point: {}", blob.url,
                 std::string(reader.status().message()));
    NJ_ASSIGN_OR_RETURN(TextStream stream, OpenText(blob, 0));
    reader = std::move(stream.reader);
    offset = 0;
  }
  NJ_RETURN_IF_ERROR(Discard(**reader, point.record_offset() - offset));
  return reader;
}

uint64_t FileText::RowGroupAt(uint64_t offset) const {
  const auto after = std::ranges::upper_bound(row_groups, offset);
  return after == row_groups.begin() ? 0 : *std::prev(after);
}

uint64_t FileText::CheapOffsetNear(uint64_t offset, uint64_t slack) const {
  return storage == kParquet && offset - RowGroupAt(offset) < slack ? RowGroupAt(offset) : offset;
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

}  // namespace nightjar
