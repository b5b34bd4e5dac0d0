#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_getFrameHeader.
#include <zstd.h>

#include "data/input/archive/decompressor.h"
#include "data/input/archive/zstd_blocks.h"

namespace nightjar {
namespace {

class ZstdReader : public Decompressor {
 public:
  ZstdReader(std::unique_ptr<BlobReader> stored, const BlobInfo& blob)
      : Decompressor(std::move(stored), blob) {
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, ZSTD_WINDOWLOG_MAX);  // --long
  }

 private:
  static constexpr uint64_t kRestOfFrame = UINT64_MAX;

  absl::StatusOr<size_t> Decode(std::span<char> output) override {
    if (marking() && part_left_ == 0 && flushed_) NJ_RETURN_IF_ERROR(BeginPart());
    ZSTD_inBuffer in{input_.data(),
                     marking() ? std::min(input_.size(), part_left_) : input_.size()};
    ZSTD_outBuffer out{output.data(), output.size()};
    NJ_ASSIGN_OR_RETURN(between_members_, Decompress(in, out));
    input_ = input_.subspan(in.pos);
    part_left_ = between_members_ ? 0 : part_left_ - in.pos;
    flushed_ = between_members_ || out.pos < out.size;
    if (between_members_ && stray_checksum_) {
      NJ_RETURN_IF_ERROR(Fetch(sizeof(uint32_t)));
      input_ = input_.subspan(std::min(input_.size(), sizeof(uint32_t)));
      stray_checksum_ = false;
    }
    return out.pos;
  }

  // True at the end of a frame.
  absl::StatusOr<bool> Decompress(ZSTD_inBuffer& in, ZSTD_outBuffer& out) {
    const size_t result = ZSTD_decompressStream(context_.get(), &out, &in);
    if (ZSTD_isError(result) == 0) return result == 0;
    return Damaged(std::string("cannot be read: ") + ZSTD_getErrorName(result));
  }

  // While it marks points, the decoder gets one header or block at a time. It finds any damage.
  absl::Status BeginPart() {
    NJ_RETURN_IF_ERROR(Fetch(zstd::kBlockHeaderBytes + zstd::kMaxBlockBytes));
    const std::string_view stored(input_.data(), input_.size());
    if (between_members_) {
      const bool sound = ZSTD_getFrameHeader(&frame_, stored.data(), stored.size()) == 0;
      part_left_ = sound && frame_.frameType == ZSTD_frame ? frame_.headerSize : kRestOfFrame;
      window_ = std::max<uint64_t>(frame_.windowSize, 1 << ZSTD_WINDOWLOG_MIN);
      tree_.clear();
      prelude_.clear();
      return absl::OkStatus();
    }
    if (PointIsDue() && !prelude_.empty()) NJ_RETURN_IF_ERROR(MarkBlock());
    const zstd::Block block = zstd::ParseBlock(stored);
    part_left_ = block.last ? kRestOfFrame : block.bytes;
    if (!block.tree.empty()) tree_ = block.tree;
    prelude_ = PointIsDue() && block.own_tables
                   ? zstd::MakePrelude(window_, tree_, stored.substr(0, block.bytes))
                   : "";
    return absl::OkStatus();
  }

  absl::Status MarkBlock() {
    if (!zstd::SetsAllOffsets(prelude_)) return absl::OkStatus();
    pb::RestartPoint point;
    point.set_stored_offset(stored_offset());
    point.set_frame_has_checksum(frame_.checksumFlag != 0);
    return Mark(std::move(point), prelude_);
  }

  absl::Status RestartInMember(const pb::RestartPoint& point, BlobReader& state) override {
    stray_checksum_ = point.frame_has_checksum();
    NJ_RETURN_IF_ERROR(Replay("", state, point.prelude_bytes()));
    for (uint64_t left = point.window_bytes(); left > 0;) {
      const size_t bytes = std::min(left, zstd::kMaxBlockBytes);
      NJ_RETURN_IF_ERROR(Replay(zstd::RawBlockHeader(bytes), state, bytes));
      left -= bytes;
    }
    return absl::OkStatus();
  }

  // Decodes `stored` and then so many bytes of `state`, and drops the text.
  absl::Status Replay(std::string stored, BlobReader& state, size_t bytes) {
    stored.resize(stored.size() + bytes);
    NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(state, std::span(stored).last(bytes)));
    if (count < bytes) return Damaged("does not fit its restart point");
    Bytes text;
    ZSTD_outBuffer out{text.Extend(2 * zstd::kMaxBlockBytes), 2 * zstd::kMaxBlockBytes};
    for (ZSTD_inBuffer in{stored.data(), stored.size()}; in.pos < in.size || out.pos == out.size;) {
      out.pos = 0;
      NJ_RETURN_IF_ERROR(Decompress(in, out).status());
    }
    return absl::OkStatus();
  }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  bool stray_checksum_ = false;  // The archive's frame has one, but the made-up frame does not.

  // Only for marking points.
  ZSTD_frameHeader frame_{};
  uint64_t part_left_ = 0;
  bool flushed_ = true;  // The decoder has returned all the text of what it was given.
  std::string tree_;
  std::string prelude_;  // For a restart after the present block, if one is due and possible.
};

}  // namespace

std::unique_ptr<Decompressor> MakeZstdReader(std::unique_ptr<BlobReader> stored,
                                             const BlobInfo& blob) {
  return std::make_unique<ZstdReader>(std::move(stored), blob);
}

}  // namespace nightjar
