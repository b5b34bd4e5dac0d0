// Notices when commits wait for one backup that has stopped, while the other replicas keep up.
//
// The master then makes that backup a joiner, so commits go on with two replicas long before there
// is a verdict on the third. If it was only paused, it catches up and is added again. Nothing is
// ever committed without a replica that is in sync, so failover and recovery need no other rule.
// See journal/slow-backup.md.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "core/storage/log_entry.h"

namespace nightjar {

class StallWatch {
 public:
  // Turns let a job train on for about a second without a commit.
  static constexpr Duration kShortestStall = 300ms;
  // A backup that stalls again so soon is slow rather than paused. It stays in sync, where the
  // master can measure how long commits wait for it, and move it.
  static constexpr Duration kOncePer = 30s;

  // Commits have waited since `began` for entry `index`, and by now only for `backup`.
  struct Wait {
    ServerId backup;
    LogIndex index;
    Time began;
  };

  struct SoleWait {
    ServerId backup;
    Time since;
  };

  void Observe(Time now, std::optional<Wait> wait) {
    if (!wait || !wait_ || wait->backup != wait_->backup || wait->index != wait_->index) {
      alone_since_ = now;
    }
    // If the entry had to be sent again, the backup has had it only since then.
    if (wait) alone_since_ = std::max(alone_since_, wait->began);
    wait_ = wait;
  }
  void OnDropped(Time now) { next_drop_ = now + kOncePer; }

  // The present wait for one backup alone, if it has lasted for `least`. A large entry takes every
  // replica long, so the backup gets twice the others' time on top.
  std::optional<SoleWait> LongerThan(Time now, Duration least) const {
    if (!wait_ || now - alone_since_ < std::max(least, 2 * (alone_since_ - wait_->began)))
      return std::nullopt;
    return SoleWait{wait_->backup, alone_since_};
  }
  std::optional<ServerId> Stalled(Time now) const {
    const std::optional<SoleWait> wait = LongerThan(now, kShortestStall);
    return wait && now >= next_drop_ ? std::optional(wait->backup) : std::nullopt;
  }

 private:
  std::optional<Wait> wait_;
  Time alone_since_;
  Time next_drop_ = Time::min();
};

}  // namespace nightjar
