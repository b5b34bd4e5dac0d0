#include "input/daily_drift.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <numbers>

namespace nightjar {
namespace {

constexpr double kEffectsDrift = 0.3;
constexpr double kEffectsHoldStill = 0;

double Wave(double days) {
  const double angle = 2 * std::numbers::pi * days;
  return 0.25 * std::sin(angle - 1) + 0.05 * std::cos(2 * angle);
}

double RiseOf(const std::function<double(double time)>& level_at, double effects,
              double clicks = 400'000) {
  std::vector<Level> levels;
  for (int place = 0; place < 72; ++place) {
    levels.push_back({place / 72.0, level_at(place / 72.0) - 2, clicks / 72});
  }
  return RiseByDrift(levels, effects).value_or(0);
}

double DriftOf(const std::function<double(double time)>& level_at, double effects,
               double clicks = 400'000) {
  return DriftBeyondMean(RiseOf(level_at, effects, clicks), std::nullopt);
}

TEST(DailyDrift, IsHalfTheGapThatACycleLeaves) {
  for (const double slope : {-0.3, 0.0, 0.3}) {
    const auto level = [=](double time) { return Wave(time) + slope * time; };
    EXPECT_NEAR(DriftOf(level, kEffectsDrift), slope / 2, 0.005);
    EXPECT_NEAR(DriftOf(level, kEffectsHoldStill), slope / 2, 0.005);
  }
}

TEST(DailyDrift, IsFoundInSeveralDays) {
  for (const double days : {2, 3, 7}) {
    const auto level = [=](double time) {
      return 0.25 * std::sin(2 * std::numbers::pi * days * time) + 0.2 * time;
    };
    EXPECT_NEAR(DriftOf(level, kEffectsDrift), 0.1, 0.005) << days;
  }
}

TEST(DailyDrift, FollowsABendWithTheDayBefore) {
  for (const double bend : {-0.3, 0.3}) {
    const auto drift = [=](double time) { return bend * (2 * time + time * time); };
    const auto rise = [&](double day) {
      return RiseOf([&](double time) { return Wave(time) + drift(day + time); }, kEffectsDrift);
    };
    EXPECT_NEAR(DriftBeyondMean(rise(0), rise(-1)), drift(1) - bend * 4 / 3, 0.005);
  }
}

TEST(DailyDrift, IgnoresLateClicks) {
  for (const double lack : {0.1, 0.25, 5.0}) {
    const auto level = [=](double time) { return Wave(time) - (time > 0.95 ? lack : 0); };
    EXPECT_NEAR(DriftOf(level, kEffectsDrift), 0, 0.005) << lack;
    EXPECT_NEAR(DriftOf(level, kEffectsHoldStill), 0, 0.005) << lack;
  }
  const auto hours_late = [](double time) {
    return Wave(time) + std::log(1 - std::exp(8 * (time - 1)));
  };
  EXPECT_EQ(DriftOf(hours_late, kEffectsHoldStill), 0);
}

TEST(DailyDrift, IsNotSeenInOtherGaps) {
  EXPECT_EQ(DriftOf([](double time) { return time < 0.3 ? -0.4 : 0; }, kEffectsHoldStill), 0);
  for (const double days : {0.5, 0.75, 1.25}) {
    const auto level = [=](double time) {
      return 0.25 * std::sin(2 * std::numbers::pi * days * time - 1);
    };
    EXPECT_EQ(DriftOf(level, kEffectsHoldStill), 0) << days;
  }
}

TEST(DailyDrift, NeedsEnoughClicks) {
  EXPECT_EQ(DriftOf([](double time) { return Wave(time) + 0.1 * time; }, kEffectsDrift, 2000), 0);
  EXPECT_EQ(RiseByDrift({}, kEffectsDrift), std::nullopt);
}

}  // namespace
}  // namespace nightjar
