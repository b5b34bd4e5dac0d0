#include "data/input/parquet/page_reader.h"

#include <isa-l/crc.h>
#include <zstd.h>

#include "data/input/parquet/plain_values.h"
#include "data/input/parquet/snappy_decoder.h"

namespace nightjar {
namespace {

using arrow_reader::Codec;

size_t ShareOf(size_t size, double share) {
  return static_cast<size_t>(share * static_cast<double>(size));
}

// About how much must be read for that share of a page's start.
size_t StoredBytesFor(const Page& page, Codec codec, double share) {
  const bool streams = codec == Codec::kNone || codec == Codec::kSnappy || codec == Codec::kZstd;
  if (page.checksum || !streams) return page.stored_bytes;
  const size_t block = codec == Codec::kZstd ? ZSTD_BLOCKSIZE_MAX : 0;
  return std::min<size_t>(ShareOf(page.stored_bytes, share) + block, page.stored_bytes);
}

// Returns how much of `out` it has filled.
size_t DecompressZstd(ByteView stored, std::span<char> out, double share) {
  thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                                ZSTD_freeDCtx);
  if (share == 1) {
    const size_t size =
        ZSTD_decompressDCtx(context.get(), out.data(), out.size(), stored.data(), stored.size());
    return ZSTD_isError(size) != 0 ? 0 : size;
  }
  ZSTD_inBuffer from{stored.data(), stored.size(), 0};
  ZSTD_outBuffer to{out.data(), ShareOf(out.size(), share), 0};
  ZSTD_DCtx_reset(context.get(), ZSTD_reset_session_only);
  return ZSTD_isError(ZSTD_decompressStream(context.get(), &to, &from)) != 0 ? 0 : to.pos;
}

}  // namespace

absl::StatusOr<Page> PageReader::Next() {
  // Statistics can make a header of any length.
  constexpr uint64_t kMostHeaderBytes = 16 << 20;
  const uint64_t end = bytes_.range().end;
  if (next_ == end) return absl::DataLossError("it has too few values");
  for (uint64_t most = 256; most <= kMostHeaderBytes; most *= 16) {
    const uint64_t size = std::min(most, end - next_);
    NJ_ASSIGN_OR_RETURN(ByteView bytes, bytes_.Read(next_, size));
    if (const std::optional<PageHeader> header = TakePageHeader(bytes)) {
      const Page page{*header, next_ + size - bytes.size()};
      if (page.stored_bytes > end - page.offset) break;
      next_ = page.offset + page.stored_bytes;
      return page;
    }
    if (size < most) break;
  }
  return absl::DataLossError("the header of a page cannot be read");
}

absl::StatusOr<ByteView> PageReader::Load(const Page& page, Bytes& room, double share) {
  if (page.bytes > arrow_reader::kMostPageBytes) {
    return absl::DataLossError("a page holds over 1 GiB");
  }
  NJ_ASSIGN_OR_RETURN(const ByteView stored,
                      bytes_.Read(page.offset, StoredBytesFor(page, chunk_.codec, share)));
  const auto* const start = reinterpret_cast<const uint8_t*>(stored.data());
  if (page.checksum && *page.checksum != crc32_gzip_refl(0, start, stored.size())) {
    return absl::DataLossError("a page does not match its checksum");
  }
  const uint64_t levels = uint64_t{page.definition_bytes} + page.repetition_bytes;
  // A page of version 2 that holds only nulls may have nothing to decompress.
  const bool compressed = chunk_.codec != Codec::kNone && page.bytes > levels &&
                          (page.is_compressed || chunk_.always_compressed);
  const size_t copied =
      compressed ? levels : std::min<size_t>(page.bytes, share == 1 ? page.bytes : stored.size());
  if (levels > page.bytes || copied > stored.size()) {
    return absl::DataLossError("a page is shorter than its header says");
  }
  room.Resize(0);
  char* const out = room.Extend(page.bytes + kValuePadding);
  std::copy_n(stored.data(), copied, out);
  size_t size = 0;
  if (compressed) {
    NJ_ASSIGN_OR_RETURN(
        size, Decompress(stored.substr(copied), {out + copied, page.bytes - copied}, share));
  }
  size += copied;
  if (size < page.bytes && share == 1) return absl::DataLossError("a page cannot be decompressed");
  std::fill_n(out + size, kValuePadding, 0);
  return ByteView(out, size);
}

absl::StatusOr<size_t> PageReader::Decompress(ByteView stored, std::span<char> out, double share) {
  if (chunk_.codec == Codec::kSnappy) return DecompressSnappy(stored, out);
  if (chunk_.codec == Codec::kZstd) return DecompressZstd(stored, out, share);
  arrow_reader::Message question;
  question.Begin(arrow_reader::Topic::kDecompress);
  question.Put(chunk_.codec);
  question.Put(out.size());
  question.PutArray(stored);
  arrow_reader::Message answer;
  NJ_RETURN_IF_ERROR(arrow().Ask(question, answer));
  return answer.TakeText().copy(out.data(), out.size());
}

}  // namespace nightjar
