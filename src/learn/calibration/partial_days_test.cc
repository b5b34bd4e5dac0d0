#include "learn/calibration/partial_days.h"

#include <gtest/gtest.h>

#include <functional>

#include "learn/calibration/level_filter.h"
#include "learn/calibration/log_odds.h"

namespace nightjar {
namespace {

// The series ends with the first eight hours of its third Monday. Returns their corrected level.
double LevelOfLastMorning(int hours_of_job, const std::function<double(int)>& level_of_hour) {
  std::vector<pb::Cell> cells;
  for (int hour = 0; hour < 14 * 24 + 8; ++hour) {
    pb::Cell& cell = cells.emplace_back();
    cell.set_day(hour / 24);
    cell.set_hours_left(23 - hour % 24);
    cell.set_job((hour + 16) / hours_of_job);
    cell.set_weight(1000);
    cell.set_clicks(static_cast<float>(1000 * Sigmoid(level_of_hour(hour) - 2)));
    cell.set_offset(-2);
    cell.set_slope(1);
  }
  CorrectPartialDays(cells);
  return LevelOfCells(std::span(cells).last(8));
}

// Mondays are like other days on average, but they begin with the end of the weekend.
double MondaysBeginHigh(int hour) {
  const int of_week = hour % (7 * 24);
  return of_week < 8 ? 0.2 : of_week < 24 ? -0.1 : 0;
}

TEST(CorrectPartialDays, HoursThatAreHighInEveryWeekAreNoRise) {
  EXPECT_NEAR(LevelOfLastMorning(24, MondaysBeginHigh), 0, 0.01);
}

TEST(CorrectPartialDays, ARealRiseOnThoseHoursRemains) {
  const auto rising = [](int hour) { return MondaysBeginHigh(hour) + 0.3 * (hour >= 14 * 24); };
  EXPECT_NEAR(LevelOfLastMorning(24, rising), 0.3, 0.01);
}

TEST(CorrectPartialDays, LastWeeksOutageRaisesNothing) {
  EXPECT_NEAR(LevelOfLastMorning(24, [](int hour) { return hour / 8 == 21 ? -3 : 0; }), 0, 0.01);
}

TEST(CorrectPartialDays, HourlyJobsKeepTheirOwnLevel) {
  EXPECT_NEAR(LevelOfLastMorning(1, MondaysBeginHigh), 0.2, 0.01);
}

// Jobs have eight parts each. Returns the corrected level of the last part.
double LevelOfLastPart(int jobs, const std::function<double(int)>& level_of_part,
                       float rows = 100'000) {
  std::vector<pb::Cell> cells;
  for (int part = 0; part < 8 * jobs; ++part) {
    pb::Cell& cell = cells.emplace_back();
    cell.set_job(part / 8);
    cell.set_part(part % 8);
    cell.set_weight(rows);
    cell.set_clicks(static_cast<float>(rows * Sigmoid(level_of_part(part) - 2)));
    cell.set_offset(-2);
    cell.set_slope(1);
  }
  CorrectCycleOfParts(cells);
  return LevelOfCells(std::span(cells).last(1));
}

double EveningsAreHigh(int part) { return part % 8 >= 6 ? 0.3 : -0.1; }

TEST(CorrectCycleOfParts, ACycleIsKnownFromTheSecondJobOn) {
  EXPECT_NEAR(LevelOfLastPart(1, EveningsAreHigh), 0.3, 0.015);
  EXPECT_NEAR(LevelOfLastPart(2, EveningsAreHigh), 0, 0.015);
}

TEST(CorrectCycleOfParts, PartsThatDifferByChanceStayAsTheyAre) {
  EXPECT_NEAR(LevelOfLastPart(4, EveningsAreHigh, /*rows=*/100), 0.3, 0.001);
}

TEST(CorrectCycleOfParts, ADriftAndLastingChangesRemain) {
  EXPECT_NEAR(LevelOfLastPart(4, [](int part) { return -0.03 * part; }), -0.03 * 31, 0.01);
  const auto falls_each_evening = [](int part) { return -0.3 * (part >= 6) - 0.3 * (part >= 14); };
  EXPECT_NEAR(LevelOfLastPart(2, falls_each_evening), -0.6, 0.01);
  const auto rises_at_last = [](int part) { return EveningsAreHigh(part) + 0.4 * (part >= 30); };
  EXPECT_NEAR(LevelOfLastPart(4, rises_at_last), 0.4, 0.02);
}

}  // namespace
}  // namespace nightjar
