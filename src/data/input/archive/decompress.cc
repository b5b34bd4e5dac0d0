#include "data/input/archive/decompress.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "data/input/archive/decompressor.h"

namespace nightjar {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMagicBytes = 10;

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
  std::string head(start.substr(0, 10));
  if (head.starts_with("BZh") && head.size() > 3) head[3] = '9';  // The level may be any digit.
  static constexpr std::array<std::pair<std::string_view, const char*>, 13> kFormats{{
      {"BZh91AY&SY", "a bzip2 archive"},
      {"\xfd\x37zXZ", "an xz archive"},
      {"\x04\x22\x4d\x18", "an lz4 archive"},
      {"\x5d\0\0"sv, "an lzma archive"},
      {"\x78\x9c", "a zlib archive, like Hive's .deflate"},
      {"\x1f\x9d", "a .Z archive"},
      {"\xff\x06\0\0sNaPpY"sv, "a snappy archive"},
      {"7z\xbc\xaf", "a 7z archive"},
      {"PK\x03\x04", "a zip archive or a spreadsheet"},
      {"Obj\x01", "an Avro file"},
      {"\xff\xfe", "UTF-16 or UTF-32 text"},
      {"\xfe\xff", "UTF-16 text"},
      {"\0\0\xfe\xff"sv, "UTF-32 text"},
  }};
  for (const auto& [magic, name] : kFormats) {
    if (!head.starts_with(magic)) continue;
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
    if (point.window_bytes() == 0) return MakeZstdReader(std::move(packed), file);  // An excerpt.
  }
  NJ_ASSIGN_OR_RETURN(auto stored, OpenBlob(blob, point.stored_offset(), point.stored_end()));
  auto reader = (point.zstd() ? MakeZstdReader : MakeGzipReader)(std::move(stored), blob);
  NJ_RETURN_IF_ERROR(reader->Restart(point, *MakeZstdReader(std::move(packed), file)));
  return reader;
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

bool StartsLikeParquet(std::string_view start) {
  if (!start.starts_with("PAR1") && !start.starts_with("PARE")) return false;
  return start.size() == 4 || start[4] == '\x15' || start.find('\0') != std::string_view::npos;
}

}  // namespace nightjar
