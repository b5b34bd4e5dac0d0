// gzip can restart at any deflate block, given the 32 KiB of text before it.
#include <isa-l/igzip_lib.h>

#include <algorithm>

#include "data/input/archive/decompressor.h"

namespace nightjar {
namespace {

// ISA-L cannot be asked to stop between blocks, but it does stop where its input ends inside a
// block's header. Headers are usually several times this long.
constexpr size_t kSipBytes = 16;

class GzipReader : public Decompressor {
 public:
  GzipReader(std::unique_ptr<BlobReader> stored, const BlobInfo& blob)
      : Decompressor(std::move(stored), blob) {
    window_ = ISAL_DEF_HIST_SIZE;
  }

 private:
  absl::StatusOr<size_t> Decode(std::span<char> output) override {
    if (between_members_) {
      if (input_.empty()) return 0;
      if (input_[0] == 0 || in_padding_) return SkipPadding();
      BeginMember();
      isal_gzip_header_init(&header_);
      in_header_ = true;
    }
    if (PointIsDue() && IsBetweenBlocks()) NJ_RETURN_IF_ERROR(MarkBlock());
    const size_t given = PointIsDue() ? std::min(input_.size(), kSipBytes) : input_.size();
    state_.next_in = reinterpret_cast<uint8_t*>(input_.data());
    state_.avail_in = given;
    state_.next_out = reinterpret_cast<uint8_t*>(output.data());
    state_.avail_out = output.size();
    // Left to itself, ISA-L forgets the flags of a header that two blocks of input share.
    const int result =
        in_header_ ? isal_read_gzip_header(&state_, &header_) : isal_inflate(&state_);
    if (result < 0 || state_.avail_in > given) {  // Bad data can make it count backwards.
      return Damaged("is corrupt after byte " + std::to_string(stored_offset()));
    }
    input_ = input_.subspan(given - state_.avail_in);
    in_header_ = in_header_ && result != ISAL_DECOMP_OK;
    between_members_ = state_.block_state == ISAL_BLOCK_FINISH;
    return output.size() - state_.avail_out;
  }

  // Zeros may fill the file's last block, as on a tape. Any others stand where members were lost.
  absl::StatusOr<size_t> SkipPadding() {
    constexpr uint64_t kSmallestMemberBytes = 20;
    constexpr uint64_t kBlockBytes = 512;
    constexpr uint64_t kTapeRecordBytes = 20 * kBlockBytes;
    const uint64_t rest = stored_size() - stored_offset();
    const uint64_t unit = stored_size() % kTapeRecordBytes == 0 ? kTapeRecordBytes
                          : stored_size() % kBlockBytes == 0    ? kBlockBytes
                                                                : kSmallestMemberBytes;
    if (rest >= unit || std::ranges::any_of(input_, [](char byte) { return byte != 0; })) {
      return Damaged("has zeros in place of data after byte " + std::to_string(stored_offset()));
    }
    in_padding_ = true;
    input_ = {};
    return 0;
  }

  void BeginMember() {
    isal_inflate_init(&state_);
    state_.crc_flag = ISAL_GZIP_NO_HDR_VER;
  }

  bool IsBetweenBlocks() const {
    return state_.block_state == ISAL_BLOCK_HDR && state_.tmp_out_valid == state_.tmp_out_processed;
  }

  // ISA-L still holds all that it has been given of the next block's header.
  absl::Status MarkBlock() {
    const uint64_t bit = 8 * (stored_offset() - state_.tmp_in_size) - state_.read_in_length;
    pb::RestartPoint point;
    point.set_stored_offset(bit / 8);
    point.set_stored_bits(bit % 8);
    point.set_member_crc(state_.crc);
    point.set_member_bytes(state_.total_out);
    return Mark(std::move(point), {});
  }

  absl::Status RestartInMember(const pb::RestartPoint& point, BlobReader& state) override {
    std::string window(window_, '\0');
    NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(state, window));
    NJ_RETURN_IF_ERROR(Fetch(1));
    if (count < window_ || input_.empty()) return Damaged("does not fit its restart point");
    BeginMember();
    isal_inflate_set_dict(&state_, reinterpret_cast<uint8_t*>(window.data()), window.size());
    state_.read_in = static_cast<uint8_t>(input_[0]) >> point.stored_bits();
    state_.read_in_length = 8 - static_cast<int32_t>(point.stored_bits());
    input_ = input_.subspan(1);
    state_.crc = point.member_crc();
    state_.total_out = point.member_bytes();
    return absl::OkStatus();
  }

  inflate_state state_;
  isal_gzip_header header_;
  bool in_header_ = false;
  bool in_padding_ = false;
};

}  // namespace

std::unique_ptr<Decompressor> MakeGzipReader(std::unique_ptr<BlobReader> stored,
                                             const BlobInfo& blob) {
  return std::make_unique<GzipReader>(std::move(stored), blob);
}

}  // namespace nightjar
