#include "core/replica/catch_up_throttle.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// Otherwise training would run freely, fill the joiner's link, and keep its copy held.
TEST(CatchUpThrottle, TrainingKeepsYieldingWhileThePrimaryHoldsTheCopy) {
  CatchUpThrottle throttle;
  Time now{};
  throttle.OnWritten(now, 400);
  for (int second = 0; second < 20; ++second) throttle.OnHeld(now += 1s);
  throttle.OnLogGrew(now, 150);
  EXPECT_EQ(throttle.Headroom(now), -50);
  EXPECT_EQ(throttle.Headroom(now + CatchUpThrottle::kStuckAfter), CatchUpThrottle::kNoLimit);
}

TEST(CatchUpThrottle, HoldingACopyThatHasStoppedStartsNoYield) {
  CatchUpThrottle throttle;
  const Time began{}, later = began + CatchUpThrottle::kStuckAfter;
  throttle.OnWritten(began, 400);
  throttle.OnHeld(later);
  EXPECT_EQ(throttle.Headroom(later), CatchUpThrottle::kNoLimit);
}

}  // namespace
}  // namespace nightjar
