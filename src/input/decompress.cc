#include "input/decompress.h"

#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/bytes.h"

namespace nightjar {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMagicBytes = 10;
constexpr size_t kStoredBlockBytes = 64 << 10;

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

 private:
  std::string start_;
  std::unique_ptr<BlobReader> rest_;
};

// An archive is a series of members, and must end where one does.
class Decompressor : public BlobReader {
 public:
  Decompressor(std::unique_ptr<BlobReader> stored, const BlobInfo& blob)
      : stored_(std::move(stored)), url_(blob.url) {
    block_.Resize(std::min<uint64_t>(blob.size, kStoredBlockBytes));
  }

  absl::StatusOr<size_t> Read(std::span<char> buffer) final {
    while (true) {
      if (input_.empty()) {
        NJ_ASSIGN_OR_RETURN(const size_t count,
                            ReadFully(*stored_, {block_.data(), block_.size()}));
        input_ = {block_.data(), count};
        fetched_ += count;
      }
      const bool at_end = input_.empty();
      if (at_end && between_members_) return 0;
      NJ_ASSIGN_OR_RETURN(const size_t count, Decode(buffer));
      if (count > 0) return count;
      if (at_end && !between_members_) return Damaged("is truncated: it ends inside its data");
    }
  }

  uint64_t consumed() const { return fetched_ - input_.size(); }

 protected:
  // Takes bytes off `input_` and keeps `between_members_` true to them.
  virtual absl::StatusOr<size_t> Decode(std::span<char> output) = 0;

  absl::Status Damaged(const std::string& how) const {
    return absl::DataLossError("the archive " + url_ + " " + how);
  }

  std::span<char> input_;
  bool between_members_ = true;

 private:
  std::unique_ptr<BlobReader> stored_;
  std::string url_;
  Bytes block_;
  uint64_t fetched_ = 0;
};

class GzipReader : public Decompressor {
 public:
  GzipReader(std::unique_ptr<BlobReader> stored, const BlobInfo& blob)
      : Decompressor(std::move(stored), blob) {}

 private:
  absl::StatusOr<size_t> Decode(std::span<char> output) override {
    if (between_members_) {
      while (!input_.empty() && input_[0] == 0) input_ = input_.subspan(1);  // Tape padding.
      if (input_.empty()) return 0;
      isal_inflate_init(&state_);
      state_.crc_flag = ISAL_GZIP_NO_HDR_VER;
      isal_gzip_header_init(&header_);
      in_header_ = true;
    }
    state_.next_in = reinterpret_cast<uint8_t*>(input_.data());
    state_.avail_in = input_.size();
    state_.next_out = reinterpret_cast<uint8_t*>(output.data());
    state_.avail_out = output.size();
    // Left to itself, ISA-L forgets the flags of a header that two blocks of input share.
    const int result =
        in_header_ ? isal_read_gzip_header(&state_, &header_) : isal_inflate(&state_);
    if (result < 0 || state_.avail_in > input_.size()) {  // Bad data can make it count backwards.
      return Damaged("is corrupt after byte " + std::to_string(consumed()));
    }
    input_ = input_.last(state_.avail_in);
    in_header_ = in_header_ && result != ISAL_DECOMP_OK;
    between_members_ = state_.block_state == ISAL_BLOCK_FINISH;
    return output.size() - state_.avail_out;
  }

  inflate_state state_;
  isal_gzip_header header_;
  bool in_header_ = false;
};

class ZstdReader : public Decompressor {
 public:
  using Decompressor::Decompressor;

 private:
  absl::StatusOr<size_t> Decode(std::span<char> output) override {
    ZSTD_inBuffer in{input_.data(), input_.size(), 0};
    ZSTD_outBuffer out{output.data(), output.size(), 0};
    const size_t result = ZSTD_decompressStream(context_.get(), &out, &in);
    if (ZSTD_isError(result) != 0) {
      return Damaged(std::string("cannot be read: ") + ZSTD_getErrorName(result));
    }
    input_ = input_.subspan(in.pos);
    between_members_ = result == 0;
    return out.pos;
  }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

bool IsZstd(std::string_view start) {
  const bool skippable =
      start.size() >= 4 && (start[0] & 0xf0) == 0x50 && start.substr(1, 3) == "\x2a\x4d\x18";
  return skippable || start.starts_with("\x28\xb5\x2f\xfd");
}

absl::Status RefuseOtherFormats(const std::string& url, std::string_view start) {
  static constexpr std::array<std::pair<std::string_view, const char*>, 9> kFormats{{
      {"BZh91AY&SY", "a bzip2 archive"},
      {"\xfd\x37zXZ", "an xz archive"},
      {"\x04\x22\x4d\x18", "an lz4 archive"},
      {"PK\x03\x04", "a zip archive or a spreadsheet"},
      {"PAR1\x15", "a Parquet file"},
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

}  // namespace

absl::StatusOr<TextStream> OpenText(const BlobInfo& blob, uint64_t likely_end) {
  NJ_ASSIGN_OR_RETURN(auto rest, OpenBlob(blob, 0, likely_end));
  std::string start(kMagicBytes, '\0');
  NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(*rest, start));
  start.resize(count);
  NJ_RETURN_IF_ERROR(RefuseOtherFormats(blob.url, start));
  auto stored = std::make_unique<RewoundReader>(start, std::move(rest));
  if (start.starts_with("\x1f\x8b")) {
    return TextStream{std::make_unique<GzipReader>(std::move(stored), blob), true};
  }
  if (IsZstd(start)) return TextStream{std::make_unique<ZstdReader>(std::move(stored), blob), true};
  return TextStream{std::move(stored), false};
}

pb::Piece FileText::Cut(const BlobInfo& file, uint64_t begin, uint64_t end) const {
  pb::Piece piece;
  piece.set_url(file.url);
  piece.set_file_size(file.size);
  piece.set_file_version(file.version);
  piece.set_compressed(storage == kCompressed);
  piece.set_begin(begin);
  piece.set_end(end < bytes ? end : piece.compressed() ? UINT64_MAX : file.size);
  return piece;
}

absl::StatusOr<FileText> MeasureText(const BlobInfo& blob) {
  constexpr size_t kSampleBytes = 2 << 20;  // Many of zstd's blocks, which it reads whole.
  NJ_ASSIGN_OR_RETURN(const TextStream stream, OpenText(blob, 0));
  if (!stream.compressed) return FileText{FileText::kPlain, blob.size};
  Bytes text;
  NJ_ASSIGN_OR_RETURN(const size_t count,
                      ReadFully(*stream.reader, {text.Extend(kSampleBytes), kSampleBytes}));
  const uint64_t stored = dynamic_cast<const Decompressor&>(*stream.reader).consumed();
  const double scale = static_cast<double>(blob.size) / static_cast<double>(stored);
  return FileText{FileText::kCompressed,
                  std::max<uint64_t>(std::llround(static_cast<double>(count) * scale), 1)};
}

absl::StatusOr<uint64_t> CountText(const BlobInfo& blob) {
  NJ_ASSIGN_OR_RETURN(const TextStream stream, OpenText(blob, UINT64_MAX));
  std::vector<char> block(kStoredBlockBytes);
  for (uint64_t total = 0;;) {
    NJ_ASSIGN_OR_RETURN(const size_t count, stream.reader->Read(block));
    if (count == 0) return total;
    total += count;
  }
}

}  // namespace nightjar
