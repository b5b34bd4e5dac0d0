// Decides when a stream to a backup, which still moves bytes, is to get a new connection.
//
// After heavy loss, TCP may pace one connection at a trickle long after its link has recovered. A
// new connection cures that. If the whole link is slow, it only throws away the frame or the
// checkpoint under way. Nothing but a try tells the two apart, so the tries become rarer until the
// backup has received something that it can keep.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace nightjar {

class StreamWatch {
 public:
  // In this time a server's link must carry a step of every worker.
  static constexpr Duration kPeriod = 12s;
  // Such streams have carried 2 to 9 KB a second. A stream well above that is taken for a narrow
  // link, on which the job may be waiting for the copy that a try would throw away.
  static constexpr double kTrickleBytesPerSecond = 50'000;

  // The stream has nothing left to carry, or is new. It has carried `carried` bytes so far.
  void Restart(uint64_t carried) {
    period_ = connected_for_ = at_risk_ = {};
    carried_before_ = carried;
  }
  // What the backup has received so far would outlast the connection.
  void OnKept() {
    at_risk_ = {};
    patience_ = kPeriod;
  }
  // The stream has been busy for `passed` more, and has `left` bytes to go. True if it is to get a
  // new connection now.
  bool Trickles(Duration passed, uint64_t carried, uint64_t left) {
    connected_for_ += passed;
    at_risk_ += passed;
    if ((period_ += passed) < kPeriod) return false;
    const uint64_t moved = carried - std::min(carried, std::exchange(carried_before_, carried));
    const double rate = static_cast<double>(moved) / Seconds(std::exchange(period_, {}));
    // Work that is 40% done is finished. After one period, the rest would need more than the
    // promised 30 s otherwise.
    const double worth_waiting = 1.5 * Seconds(std::max(kPeriod, at_risk_));
    if (connected_for_ < patience_ || rate >= kTrickleBytesPerSecond ||
        static_cast<double>(left) <= rate * worth_waiting) {
      return false;
    }
    patience_ *= kGrowth;
    return true;
  }

 private:
  static constexpr int kGrowth = 8;
  static double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

  Duration patience_ = kPeriod;
  // These count only the time in which the stream was busy.
  Duration period_{};
  Duration connected_for_{};
  Duration at_risk_{};  // Spent on what a new connection would have to send again.
  uint64_t carried_before_ = 0;
};

}  // namespace nightjar
