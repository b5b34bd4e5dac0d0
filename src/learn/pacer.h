// Sizes a task's steps, so that a slow machine takes fewer rows instead of holding the others at
// the staleness bound.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "nightjar/client.h"

namespace nightjar {

class Pacer {
 public:
  explicit Pacer(uint32_t step_rows) : step_rows_(step_rows) {}

  size_t quota() const { return std::max<size_t>(1, std::lround(share_ * step_rows_)); }
  // For sudden trouble, such as input that stalls. It is far beyond a usual step, because on a
  // crowded machine a step may lose the processor for several rounds.
  Duration deadline() const { return kLeastDeadline + 4 * period_; }

  // Call once a step, with the time since the last call and the part of it spent on the servers.
  void Observe(const Pace& pace, Duration period, Duration waited) {
    period_ = std::max(period, period_ - period_ / 8);
    // When the servers are what is slow, smaller steps would only add to their work.
    const bool own_pace = pace.parked.count() == 0 && waited < period / 4;
    const double change = !own_pace ? 1.1 : pace.others_parked > 0 ? 0.8 : 1.02;
    share_ = std::clamp(share_ * change, kLeastShare, 1.0);
  }

 private:
  static constexpr double kLeastShare = 1.0 / 16;
  static constexpr Duration kLeastDeadline = 500ms;

  uint32_t step_rows_;
  double share_ = 1;
  Duration period_{};  // Rises at once, and falls slowly.
};

}  // namespace nightjar
