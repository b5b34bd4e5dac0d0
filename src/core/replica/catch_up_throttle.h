// Makes sure that a joiner gains on the log, however slow its link, disk or processor is.
//
// The log may grow by a fixed allowance, and then by one byte for every four that the joiner
// writes. Beyond that, training yields. A joiner that starts B bytes behind is therefore level
// after it has written at most 4/3 * (B + allowance).
#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "base/time.h"

namespace nightjar {

class CatchUpThrottle {
 public:
  // A joiner that writes nothing for this long may be hung, so training stops yielding to it.
  static constexpr Duration kStuckAfter = 5s;
  static constexpr int64_t kNoLimit = std::numeric_limits<int64_t>::max();

  void SetAllowance(uint64_t bytes) { allowance_ = bytes; }
  void OnWritten(Time now, uint64_t bytes) {
    written_ += bytes;
    written_at_ = now;
  }
  // More of a frame has reached it over a slow link.
  void OnReceiving(Time now) { written_at_ = now; }
  // The primary holds the copy back, so the joiner's silence does not show that it is hung.
  void OnHeld(Time now) {
    if (Active(now)) written_at_ = now;
  }
  // The joiner has begun something that training cannot speed up, such as loading its disk.
  void Suspend() { written_at_.reset(); }
  void OnLogGrew(Time now, uint64_t bytes) {
    if (Active(now)) grown_ += bytes;
  }

  // How many more bytes the log may grow by. Negative once it has grown too much.
  int64_t Headroom(Time now) const {
    return Active(now) ? static_cast<int64_t>(allowance_ + written_ / 4 - grown_) : kNoLimit;
  }
  // A yield is bounded in time, so the log can outrun a joiner all the same.
  uint64_t OutrunBy() const { return grown_ - std::min(grown_, allowance_ + written_); }
  uint64_t written() const { return written_; }

 private:
  bool Active(Time now) const { return written_at_ && now - *written_at_ < kStuckAfter; }

  uint64_t allowance_ = 0;
  uint64_t grown_ = 0;
  uint64_t written_ = 0;
  std::optional<Time> written_at_;
};

}  // namespace nightjar
