// Shares a server's slow link between the shards that it is in sync for, and those that catch up.
//
// TCP gives each connection as much, so many copies would leave little to an entry that the job is
// waiting for. While such entries arrive slowly, only one copy goes on.
#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace nightjar {

class LinkShare {
 public:
  // So many bytes have come of a frame, in so long.
  void OnFrameUnderWay(Time now, size_t bytes, Duration lasted, bool in_sync) {
    if (lasted < kSlowFrame) return;
    if (bytes < kSlowBytes * (lasted / kSlowFrame)) slow_until_ = now + kSlownessLasts;
    if (in_sync) needed_until_ = now + kRemembered;
  }
  // More has come of a catch-up.
  void OnCopiedBytes(Time now, ShardId shard) {
    if (now >= chosen_until_) chosen_ = shard;
    if (chosen_ == shard) chosen_until_ = now + kRemembered;
  }
  bool MustPause(Time now, ShardId shard) const {
    return now < needed_until_ && now < chosen_until_ && chosen_ != shard;
  }
  bool IsSlow(Time now) const { return now < slow_until_; }

 private:
  static constexpr Duration kSlowFrame = 500ms;
  static constexpr size_t kSlowBytes = 250'000;    // In that time.
  static constexpr Duration kSlownessLasts = 15s;  // It outlasts a yield to a joiner.
  static constexpr Duration kRemembered = 2s;

  Time slow_until_;
  Time needed_until_;
  ShardId chosen_ = 0;
  Time chosen_until_;
};

}  // namespace nightjar
