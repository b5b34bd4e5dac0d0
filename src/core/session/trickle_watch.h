// Decides when a connection that still moves bytes is too slow to keep.
//
// A new connection cures one that trickles by itself. If the whole link is slow, it only starts the
// frame over. Nothing but a try tells the two apart, so each try makes the next one wait longer.
#pragma once

#include <utility>

#include "base/time.h"

namespace nightjar {

class TrickleWatch {
 public:
  // One frame has been arriving for `age`, at either end, and is still short of kTricklesBelow.
  // After the first patience, it would thus need more than the promised 30 s.
  void OnFrameUnderWay(Time now, Duration age) {
    if (age < kFirstPatience) return;
    if (now - std::exchange(slow_at_, now) > kForgottenAfter) patience_ = kFirstPatience;
    if (age < patience_) return;
    patience_ *= kGrowth;
    gives_up_ = true;
  }
  // True once for each connection that is to be given up.
  bool TakeVerdict() { return std::exchange(gives_up_, false); }

 private:
  // In this time a server's link must carry a step of every worker.
  static constexpr Duration kFirstPatience = 12s;
  static constexpr int kGrowth = 8;
  static constexpr Duration kForgottenAfter = 60s;

  Duration patience_ = kFirstPatience;
  Time slow_at_;
  bool gives_up_ = false;
};

}  // namespace nightjar
