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

}  // namespace
}  // namespace nightjar
