#include "data/input/read/packing.h"

#include <zstd.h>

namespace nightjar {
namespace {

constexpr int kMostUnpackedPieces = 4;
constexpr uint64_t kMaxUnpackedSplitBytes = 1 << 30;

}  // namespace

std::string PackBytes(std::string_view bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string packed(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), bytes.data(), bytes.size());
  NJ_CHECK(ZSTD_isError(size) == 0);
  return packed.substr(0, size);  // A copy, without the spare capacity.
}

pb::Split PackSplit(pb::Split split) {
  if (split.pieces_size() <= kMostUnpackedPieces) return split;
  pb::Split packed;
  packed.set_packed(PackBytes(split.SerializeAsString()));
  return packed;
}

absl::StatusOr<pb::Split> UnpackSplit(pb::Split split) {
  const std::string& packed = split.packed();
  if (packed.empty()) return split;
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string plain(size <= kMaxUnpackedSplitBytes ? size : 0, '\0');
  pb::Split unpacked;
  if (ZSTD_isError(ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size())) ||
      !unpacked.ParseFromString(plain)) {
    return absl::DataLossError("a split's list of files is damaged");
  }
  return unpacked;
}

}  // namespace nightjar
