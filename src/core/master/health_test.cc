#include "core/master/state/health.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

constexpr auto kAnyCause = Health::Cause::kOther;

TEST(Health, TheRestGrowsWithEachFailedTryUpToFiveMinutes) {
  Health health;
  Moment now{};
  EXPECT_FALSE(health.IsInTrouble(now));
  for (const Duration rest : {15s, 60s, 240s, 300s, 300s}) {
    health.NoteFailure(now, kAnyCause);
    now += rest;
    EXPECT_TRUE(health.IsResting(now - 1s));
    EXPECT_FALSE(health.IsResting(now));
  }
}

TEST(Health, FailuresDuringARestCountAsOne) {
  Health health;
  for (Moment now{}; now <= 40s; now += 1s) health.NoteFailure(now, kAnyCause);
  EXPECT_FALSE(health.IsResting(55s));
  EXPECT_TRUE(health.IsInTrouble(99s));
  EXPECT_FALSE(health.IsInTrouble(100s));
}

TEST(Health, AFailureLongAfterTheLastStartsOver) {
  Health health;
  for (const Moment now : {0s, 20s, 400s}) health.NoteFailure(now, kAnyCause);
  EXPECT_FALSE(health.IsResting(415s));
}

TEST(Health, ABadDiskStaysUntilItIsSeenToWork) {
  Health health;
  health.NoteFailure(0s, Health::Cause::kDisk);
  health.NoteFailure(1h, kAnyCause);
  health.Mend(Health::Cause::kLaunch);
  EXPECT_TRUE(health.HasBadDisk());
  health.Mend(Health::Cause::kDisk);
  EXPECT_FALSE(health.HasBadDisk());
}

}  // namespace
}  // namespace nightjar
