// Frames on a byte stream: a 4-byte size, a 4-byte type, the payload, and zeros up to a multiple
// of 8.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <deque>

#include "core/protocol/ports.h"

namespace nightjar {

// Whole frames are handed over where they were received. Only an unfinished frame is kept, so an
// idle connection holds no buffer.
class FrameReader {
 public:
  // Receives each whole frame. It returns false if no more should be delivered.
  using Deliver = absl::FunctionRef<bool(FrameType, ByteView)>;

  // The next bytes of the stream belong here, and those after them in the caller's scratch space.
  std::span<char> Gap() { return {unfinished_.data() + filled_, unfinished_.size() - filled_}; }
  // `count` bytes arrived, in Gap() and then in `scratch`, which is aligned to 8 bytes.
  absl::Status Received(size_t count, const char* scratch, Deliver deliver);
  size_t partial_bytes() const { return filled_; }
  double partial_share() const {
    return filled_ == 0 ? 0
                        : static_cast<double>(filled_) / static_cast<double>(unfinished_.size());
  }
  // See Network::Keep.
  Bytes TakeDelivered(ByteView part);
  // How much scratch space to fill. Among large frames a little is best: it shows the next one's
  // size, and the rest of that frame can then be received in place.
  size_t ScratchWanted(size_t most) const;

 private:
  absl::Status Keep(ByteView start);

  Bytes unfinished_;  // Sized for the whole frame, or for the header until that is complete.
  size_t filled_ = 0;
  Bytes delivered_;  // Formerly unfinished, while it is handed over.
  int large_frames_expected_ = 0;
};

// Frames that the kernel has not yet taken. Bodies are shared, not copied.
class SendQueue {
 public:
  void Add(FrameType type, ByteView head, SharedBytes body);
  // Points `slots` at the first unsent bytes, and returns how many slots it used.
  size_t Gather(std::span<iovec> slots) const;
  void Drop(size_t count);
  size_t size() const { return size_; }

 private:
  struct Piece {
    Bytes copied;
    SharedBytes body;

    size_t size() const { return copied.size() + (body ? body->size() : 0); }
  };

  Bytes& Tail();

  std::deque<Piece> pieces_;
  size_t front_sent_ = 0;
  size_t size_ = 0;
};

}  // namespace nightjar
