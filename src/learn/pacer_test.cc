#include "learn/pacer.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(Pacer, ShrinksWhileOthersWaitButNeverCollapses) {
  Pacer pacer(16000);
  pacer.Observe({.others_parked = 3}, 1ms, 0ms);
  EXPECT_LT(pacer.quota(), 16000);
  for (int i = 0; i < 1000; ++i) pacer.Observe({.others_parked = 3}, 1ms, 0ms);
  EXPECT_EQ(pacer.quota(), 1000);
}

TEST(Pacer, RecoversOnceItWaitsItself) {
  Pacer pacer(16000);
  for (int i = 0; i < 1000; ++i) pacer.Observe({.others_parked = 3}, 1ms, 0ms);
  for (int i = 0; i < 40; ++i) pacer.Observe({.others_parked = 3, .parked = 50us}, 1ms, 0ms);
  EXPECT_EQ(pacer.quota(), 16000);
}

TEST(Pacer, KeepsItsStepsWhenTheServersAreSlow) {
  Pacer pacer(16000);
  for (int i = 0; i < 1000; ++i) pacer.Observe({.others_parked = 3}, 10ms, 8ms);
  EXPECT_EQ(pacer.quota(), 16000);
}

TEST(Pacer, DeadlineFollowsTheUsualStep) {
  Pacer pacer(16000);
  for (int i = 0; i < 100; ++i) pacer.Observe({}, 2s, 0s);
  EXPECT_GT(pacer.deadline(), 6s);
}

}  // namespace
}  // namespace nightjar
