// A backup may keep working, but so slowly that the job stands still for it. SlowBackupWatch finds
// such a backup, and the master then puts it on probation: commits do not wait for it, and training
// does not yield to it. Probation finds out when it could carry the job again.
// See journal/probation.md.
#pragma once

#include <algorithm>
#include <optional>

#include "core/replica/stall_watch.h"

namespace nightjar {

class SlowBackupWatch {
 public:
  // Shorter waits break no promise, and the master's survey of the job's pace judges them.
  static constexpr Duration kLongWait = 4s;
  // A step may yield to a joiner for 12 s, and then wait for several commits. So their waits are
  // added up. The master's verdict on a backup that has hung comes a little sooner.
  static constexpr Duration kLongestHold = 6s;

  // For every poll, with the wait for one backup alone if that is long.
  void Observe(Time now, std::optional<StallWatch::SoleWait> wait) {
    if (now - last_held_ > kLongestHold || (wait && wait->backup != backup_)) held_ = {};
    is_held_ = wait.has_value();
    if (!wait) return;
    held_ += now - std::max(last_held_, wait->since);
    backup_ = wait->backup;
    last_held_ = now;
  }
  // Only during such a wait, so that a backup is not named after it has recovered or been replaced.
  std::optional<ServerId> TooSlow() const {
    return is_held_ && held_ >= kLongestHold ? std::optional(backup_) : std::nullopt;
  }

 private:
  ServerId backup_ = 0;
  bool is_held_ = false;
  Duration held_{};
  Time last_held_;
};

// A backup carries the job if the job would keep half its speed with it, and no commit would wait
// long for it. Each period is judged by itself, so an old backlog does not count.
class Probation {
 public:
  static constexpr Duration kPeriod = SlowBackupWatch::kLongWait;

  struct Reading {
    uint64_t logged = 0;     // The bytes that the primary has logged so far.
    uint64_t written = 0;    // The bytes that the backup has written so far.
    Duration backup_wait{};  // For how long the backup has had something to write, and has not.
    Duration commit_wait{};  // For how long the oldest entry has waited for the other replicas.
  };

  Probation(Time now, const Reading& reading) : began_(now), first_(reading) {}

  void Observe(Time now, const Reading& reading) {
    longest_backup_wait_ = std::max(longest_backup_wait_, reading.backup_wait);
    longest_commit_wait_ = std::max(longest_commit_wait_, reading.commit_wait);
    if (now - began_ < kPeriod) return;
    const bool keeps_up = 2 * (reading.written - first_.written) >= reading.logged - first_.logged;
    const bool is_prompt = longest_backup_wait_ < std::max(kPeriod / 2, 3 * longest_commit_wait_);
    *this = Probation(now, reading);
    carries_job_ = keeps_up && is_prompt;
  }
  // In the last whole period.
  bool carries_job() const { return carries_job_; }

 private:
  Time began_;
  Reading first_;
  Duration longest_backup_wait_{};
  Duration longest_commit_wait_{};
  bool carries_job_ = false;
};

}  // namespace nightjar
