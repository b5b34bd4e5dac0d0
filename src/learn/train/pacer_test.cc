#include "learn/train/pacer.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

constexpr uint32_t kRows = 16000;
constexpr uint32_t kWorkers = 16;

// The other tasks take whole steps every `period`, unless this one makes them wait.
double SettledQuota(Duration row_time, Duration period, Pace pace = {}) {
  Pacer pacer(kRows, kWorkers);
  for (int i = 0; i < 40; ++i) {
    const auto rows = static_cast<uint32_t>(pacer.quota());
    const Duration busy = rows * row_time;
    pace.job_rows += (kWorkers - 1) * kRows + rows;
    if (busy > period) pace.others_parked = kWorkers - 1;
    pacer.Observe({rows, std::max(busy, period), std::max(busy, period) - busy}, pace);
    if (busy > period) pace.others_parked = 0;
  }
  return static_cast<double>(pacer.quota());
}

TEST(Pacer, AQuarterOfTheSpeedTakesAQuarterOfTheRows) {
  EXPECT_NEAR(SettledQuota(4us, 16ms), 0.24 * kRows, 0.01 * kRows);
}

TEST(Pacer, EqualTasksKeepNearlyWholeSteps) { EXPECT_GT(SettledQuota(1us, 16ms), 0.9 * kRows); }

TEST(Pacer, StepsStayWholeWhenTheServersAreSlow) {
  EXPECT_EQ(SettledQuota(1us, 100ms, {.others_parked = kWorkers - 1}), kRows);
}

TEST(Pacer, LargeStepsShrinkUntilEachTakesAFewSecondsOfASlowJob) {
  constexpr uint64_t kJobRowsASecond = 160'000;
  Pacer pacer(500'000, kWorkers);
  Pace pace;
  for (int i = 0; i < 10; ++i) {
    const uint64_t rows = pacer.quota() * kWorkers;
    const Duration period = 1ms * static_cast<int64_t>(1000 * rows / kJobRowsASecond);
    EXPECT_LT(period, 5s);
    pace.job_rows += rows;
    pacer.Observe({static_cast<uint32_t>(pacer.quota()), period, period - 10ms}, pace);
  }
  EXPECT_NEAR(pacer.quota(), 40'000, 400);
}

// A step takes 20 ms whatever its size, and the other 99 tasks have finished.
TEST(Pacer, TheLastTaskOfAJobKeepsWholeSteps) {
  constexpr uint32_t kLargeRows = 66'000;
  Pacer pacer(kLargeRows, 100);
  Pace pace;
  for (int i = 0; i < 40; ++i) {
    const auto rows = static_cast<uint32_t>(pacer.quota());
    pace.job_rows += rows;
    pacer.Observe({rows, 20ms + rows * 4us, 10ms}, pace);
  }
  EXPECT_EQ(pacer.quota(), kLargeRows);
}

TEST(Pacer, OneLateStepShortensTheNextAtOnceAndNoLaterOne) {
  constexpr uint32_t kLargeRows = 240'000;
  Pacer pacer(kLargeRows, kWorkers);
  Pace pace;
  const auto take_step = [&](Duration period) {
    const auto rows = static_cast<uint32_t>(pacer.quota());
    pace.job_rows += uint64_t{rows} * kWorkers;
    pacer.Observe({rows, period, period - 10ms}, pace);
  };
  for (int i = 0; i < 20; ++i) take_step(500ms);
  ASSERT_EQ(pacer.quota(), kLargeRows);
  take_step(12s);
  EXPECT_EQ(pacer.quota(), kLargeRows / 3);
  for (int i = 0; i < 2; ++i) take_step(500ms);
  EXPECT_EQ(pacer.quota(), kLargeRows);
}

TEST(SpanPacer, ASpanTakesAFewSecondsToComputeAndToTravel) {
  for (const auto& [computed, travelled] : {std::pair(1s, 0s), std::pair(0s, 1s)}) {
    SpanPacer pacer;
    for (const int speed : {100, 1, 100}) {
      size_t steps = 0;
      for (int i = 0; i < 8; ++i) {
        steps = std::min<size_t>(pacer.MostRows(kRows) / kRows, 32);
        const auto count = static_cast<uint32_t>(steps);
        pacer.Observe({count * kRows, Duration(computed) * count / speed,
                       Duration(travelled) * count / speed});
      }
      EXPECT_EQ(steps, speed > 1 ? 32 : computed > travelled ? 2 : 4);
    }
  }
}

TEST(Pacer, OnlyItsOwnTimeMakesATaskSlow) {
  for (const Duration waited : {0ms, 48ms}) {
    Pacer pacer(kRows, kWorkers);
    Pace pace;
    for (int i = 0; i < 5; ++i) {
      pace.job_rows += 4 * kWorkers * kRows;
      pacer.Observe({kRows, 64ms, waited}, pace);
    }
    EXPECT_EQ(pacer.slow(), waited == 0ms);
  }
}

TEST(Pacer, OneLookAtAJobThatIsStartingDoesNotMakeAStepWhole) {
  Pacer pacer(500'000, kWorkers);
  pacer.Observe({32768, 200ms, 0s}, {});
  pacer.Observe({32768, 200ms, 0s}, {.job_rows = kWorkers * 24000});
  EXPECT_GT(pacer.quota(), 32768);
  EXPECT_LT(pacer.quota(), 500'000 / 4);
}

// The others do 400,000 rows a second each, and this task a quarter of that. Its replies come as
// its steps begin.
TEST(Pacer, ASlowTaskDoesNotOverrateItselfWhileItsStepsGrow) {
  Pacer pacer(400'000, kWorkers);
  Pace pace;
  for (int i = 0; i < 10; ++i) {
    const auto rows = static_cast<uint32_t>(pacer.quota());
    EXPECT_LT(rows, 100'000);
    const Duration period = rows * 10us;
    pacer.Observe({.rows = rows, .period = period, .pace_age = period}, pace);
    pace.job_rows += uint64_t{4} * kWorkers * rows;
  }
  EXPECT_GT(pacer.quota(), 90'000);
}

TEST(Pacer, DeadlineStaysShortWhileNoRowsAreSaved) {
  Pacer pacer(kRows, kWorkers);
  pacer.Observe({kRows, 16ms, 0s}, {});
  for (int i = 0; i < 3000; ++i) {
    pacer.Observe({kRows, 16ms, 0s}, {.job_rows = kWorkers * kRows});
    ASSERT_LE(pacer.deadline(), 6s);
    ASSERT_GE(pacer.quota(), 1000);
  }
}

TEST(Pacer, StepsHaveAFloor) { EXPECT_EQ(SettledQuota(1ms, 16ms), kRows / 16); }

TEST(Pacer, ARoundQuotaHalvesTheWholeStep) {
  EXPECT_EQ(Pacer(1250, kWorkers, true).quota(), 1250);
  ASSERT_EQ(Pacer(120'000, kWorkers).quota(), 32'768);
  EXPECT_EQ(Pacer(120'000, kWorkers, true).quota(), 30'000);
  EXPECT_EQ(Pacer(80'000, kWorkers, true).quota(), 40'000);
  EXPECT_EQ(Pacer(1000, kWorkers, true).StepOf(2100), 1000);
  EXPECT_EQ(Pacer(1000, kWorkers).StepOf(2100), 700);
}

TEST(Pacer, OnlyATaskBelowTheMeanSkipsAndNeverBeyondTheBound) {
  EXPECT_EQ(StepsBehind(10, {.mean_steps = 9}, 3), 0);
  EXPECT_EQ(StepsBehind(10, {.mean_steps = 10}, 3), 0);
  EXPECT_EQ(StepsBehind(10, {.mean_steps = 12}, 3), 2);
  EXPECT_EQ(StepsBehind(10, {.mean_steps = 20}, 3), 3);
  EXPECT_EQ(StepsBehind(10, {.mean_steps = 11}, 0), 0);
}

TEST(Pacer, DeadlineFollowsTheOthersStepsAndNotItsOwn) {
  Pacer pacer(kRows, kWorkers);
  Pace pace;
  for (int i = 0; i < 10; ++i) {
    pace.job_rows += 10 * kWorkers * kRows;
    pacer.Observe({kRows, 20s, 0s}, pace);
  }
  EXPECT_NEAR(pacer.deadline() / 1ms, 3000, 10);
}

}  // namespace
}  // namespace nightjar
