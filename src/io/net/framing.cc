#include "io/net/framing.h"

#include <absl/strings/str_cat.h>

#include <functional>
#include <utility>

namespace nightjar {
namespace {

struct FrameHeader {
  uint32_t size;
  FrameType type;
};

constexpr size_t kCoalescedBytes = 16 << 10;
constexpr size_t kLargeFrameBytes = 64 << 10;
constexpr size_t kPeekBytes = 4 << 10;
constexpr int kPeeksAfterLargeFrame = 8;  // Small frames come between large ones.

FrameHeader HeaderOf(ByteView frame) {
  FrameHeader header{};
  std::memcpy(&header, frame.data(), sizeof header);
  return header;
}

// The size of the frame that begins with `start`, or of its header while that is incomplete.
size_t FrameBytes(ByteView start) {
  return sizeof(FrameHeader) +
         (start.size() < sizeof(FrameHeader) ? 0 : PadTo8(HeaderOf(start).size));
}

bool HandOver(ByteView frame, FrameReader::Deliver deliver) {
  const FrameHeader header = HeaderOf(frame);
  return deliver(header.type, frame.substr(sizeof header, header.size));
}

}  // namespace

absl::Status FrameReader::Received(size_t count, const char* scratch, Deliver deliver) {
  const size_t in_gap = std::min(count, Gap().size());
  filled_ += in_gap;
  if (!Gap().empty()) return absl::OkStatus();

  ByteView rest(scratch, count - in_gap);
  Bytes kept = std::move(unfinished_);
  filled_ = 0;
  if (kept.size() == sizeof(FrameHeader)) {
    // A header that came in two parts: rare enough to pay for a copy.
    kept.Append(rest);
    rest = kept.view();
  } else if (!kept.empty()) {
    delivered_ = std::move(kept);
    const bool more = HandOver(delivered_.view(), deliver);
    delivered_ = {};
    if (!more) return absl::OkStatus();
  }
  large_frames_expected_ = std::max(large_frames_expected_ - 1, 0);
  while (rest.size() >= FrameBytes(rest)) {
    if (!HandOver(rest, deliver)) return absl::OkStatus();
    rest.remove_prefix(FrameBytes(rest));
  }
  return rest.empty() ? absl::OkStatus() : Keep(rest);
}

absl::Status FrameReader::Keep(ByteView start) {
  if (FrameBytes(start) > sizeof(FrameHeader) + kMaxFrameBytes) {
    return absl::InvalidArgumentError(absl::StrCat("a frame of ", HeaderOf(start).size,
                                                   " bytes is over the limit of ", kMaxFrameBytes));
  }
  unfinished_.Resize(FrameBytes(start));
  filled_ = start.copy(unfinished_.data(), start.size());
  if (unfinished_.size() >= kLargeFrameBytes) large_frames_expected_ = kPeeksAfterLargeFrame;
  return absl::OkStatus();
}

Bytes FrameReader::TakeDelivered(ByteView part) {
  const std::less before;
  if (before(part.data(), delivered_.data()) ||
      !before(part.data(), delivered_.data() + delivered_.size())) {
    return Bytes(part);
  }
  delivered_.Narrow(part);
  return std::exchange(delivered_, {});
}

size_t FrameReader::ScratchWanted(size_t most) const {
  return large_frames_expected_ > 0 ? std::min(most, kPeekBytes) : most;
}

void SendQueue::Add(FrameType type, ByteView head, SharedBytes body) {
  const size_t payload = head.size() + (body ? body->size() : 0);
  Bytes& tail = Tail();
  tail.Reserve(PadTo8(sizeof(FrameHeader) + head.size()));
  tail.Put(FrameHeader{static_cast<uint32_t>(payload), type});
  tail.Append(head);
  pieces_.back().body = std::move(body);
  if (payload % 8 != 0) Tail().Append(ByteView("\0\0\0\0\0\0\0", PadTo8(payload) - payload));
  size_ += sizeof(FrameHeader) + PadTo8(payload);
}

Bytes& SendQueue::Tail() {
  if (pieces_.empty() || pieces_.back().body || pieces_.back().size() >= kCoalescedBytes) {
    pieces_.emplace_back();
  }
  return pieces_.back().copied;
}

size_t SendQueue::Gather(std::span<iovec> slots) const {
  size_t used = 0;
  size_t skip = front_sent_;
  for (const Piece& piece : pieces_) {
    for (ByteView part : {piece.copied.view(), piece.body ? piece.body->view() : ByteView()}) {
      const size_t skipped = std::min(skip, part.size());
      skip -= skipped;
      part.remove_prefix(skipped);
      if (part.empty()) continue;
      if (used == slots.size()) return used;
      slots[used++] = {const_cast<char*>(part.data()), part.size()};
    }
  }
  return used;
}

void SendQueue::Drop(size_t count) {
  size_ -= count;
  front_sent_ += count;
  while (!pieces_.empty() && front_sent_ >= pieces_.front().size()) {
    front_sent_ -= pieces_.front().size();
    pieces_.pop_front();
  }
}

}  // namespace nightjar
