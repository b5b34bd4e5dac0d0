// Decides how long to go on with a task whose tries keep failing for want of storage.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace nightjar {

// Each outage gets the whole patience. A try that gets a few answers and then fails as the last one
// did is no new outage, and their number is limited, so that a task that can never succeed ends.
class StoragePatience {
 public:
  explicit StoragePatience(Duration patience) : patience_(patience) {}

  // Takes a failed try's start and end, and when storage last answered.
  bool AllowsAnotherTry(Time started, Time ended, Time answered) {
    const bool silent = answered <= started;
    const bool came_back = !silent && (was_silent_ || answered - started >= kLongWork);
    was_silent_ = silent;
    if (outages_ == 0 || (came_back && outages_ < kMostOutages)) {
      ++outages_;
      deadline_ = std::max(started, answered) + patience_;
    }
    return ended <= deadline_;
  }

 private:
  static constexpr Duration kLongWork = 1min;
  static constexpr int kMostOutages = 5;

  Duration patience_;
  Time deadline_;
  bool was_silent_ = false;
  int outages_ = 0;
};

}  // namespace nightjar
