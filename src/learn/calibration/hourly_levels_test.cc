#include "learn/calibration/hourly_levels.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "learn/calibration/cells.h"
#include "learn/calibration/log_odds.h"

namespace nightjar {
namespace {

using Level = std::function<double(int)>;  // Of an hour, counted from a Monday's midnight.

Level WeekendsFrom(int start, double size) {
  return [=](int hour) { return (hour - start + 168) % 168 >= 120 ? size : 0; };
}

class TimedCells : public testing::Test {
 protected:
  static constexpr int kMonday = 1;

  TimedCells() {
    table_.add_columns()->set_is_hours(true);
    table_.add_columns()->set_has_weekend(true);
    plan_.add_columns(0);
    plan_.add_columns(1);
    plan_.set_hours(0);
  }

  CellTimes times() const { return {table_, plan_}; }

  std::vector<pb::Cell> Cells(int first, int end, const Level& level, int rows = 1500) {
    std::vector<pb::Cell> cells;
    for (int hour = first; hour < end; ++hour) {
      pb::Cell& cell = cells.emplace_back();
      cell.set_day(hour / 24);
      cell.set_hours_left(23 - hour % 24);
      cell.set_job(table_.jobs());
      SetValue(cell, 0, hour % 24);
      SetValue(cell, 1, (hour / 24 + kMonday) % 7);
      cell.set_weight(static_cast<float>(rows));
      const double chance = Sigmoid(level(hour) - 1.5);
      cell.set_clicks(static_cast<float>(std::binomial_distribution(rows, chance)(draw_)));
      cell.set_slope(1);
    }
    return cells;
  }

  int DayStart(int days, const Level& level) {
    return HourlyLevels(times(), Cells(0, 24 * days, level)).FindDayStart(0);
  }

  // The hour of the tenth day.
  std::optional<int64_t> LastingChange(const Level& level) {
    const auto found = HourlyLevels(times(), Cells(0, 240, level)).FindLastingChange(9);
    return found ? std::optional(*found - 216) : found;
  }

  // Trains one job for each of these days, and returns the last day that the table then has.
  int LastDayAfter(const std::vector<int>& days, int first_hour = 0) {
    table_.clear_cells();
    for (const int day : days) {
      const int first = 24 * day + first_hour;
      const std::vector<pb::Cell> cells = Cells(first, first + 24, [](int) { return 0; });
      PlaceMisdatedJobs(times(), cells, table_);
      table_.mutable_cells()->Add(cells.begin(), cells.end());
      table_.set_jobs(table_.jobs() + 1);
    }
    for (const pb::Cell& cell : table_.cells()) {
      EXPECT_EQ(ValueIn(cell, 1), (cell.day() + kMonday) % 7);
    }
    return std::ranges::max(table_.cells(), {}, &pb::Cell::day).day();
  }

  pb::LevelTable table_;
  pb::TablePlan plan_;
  std::mt19937 draw_{1};  // NOLINT(cert-*)
};

TEST_F(TimedCells, DaysBeginWhereTheWeekendsDo) {
  for (int start = -11; start <= 10; ++start) {  // From Sydney's summer to Hawaii.
    EXPECT_EQ(DayStart(17, WeekendsFrom(start, 0.6)), start);
  }
}

TEST_F(TimedCells, TheDayStartIsFoundAgainFromCellsThatHaveOne) {
  for (const int present : {-9, 8}) {
    std::vector<pb::Cell> cells = Cells(0, 24 * 17, WeekendsFrom(5, 0.6));
    for (pb::Cell& cell : cells) times().BeginDayLater(present, cell);
    EXPECT_EQ(HourlyLevels(times(), cells).FindDayStart(present), 5);
  }
}

TEST_F(TimedCells, ChanceATrendOneChangeOrAnOutageMoveNoDayStart) {
  for (int draw = 0; draw < 20; ++draw) EXPECT_EQ(DayStart(42, [](int) { return 0; }), 0);
  EXPECT_EQ(DayStart(21, [](int hour) { return hour * 0.003; }), 0);
  EXPECT_EQ(DayStart(21, [](int hour) { return hour > 230 ? 1 : 0; }), 0);
  EXPECT_EQ(DayStart(21, [](int hour) { return hour > 220 && hour < 235 ? -9 : 0; }), 0);
}

TEST_F(TimedCells, AFallThatHasLastedSinceTheAfternoonIsAChange) {
  EXPECT_EQ(LastingChange([](int hour) { return hour >= 216 + 14 ? -0.4 : 0; }), 14);
}

TEST_F(TimedCells, ChanceLateClicksOutagesAndWeeklyHoursAreNoLastingChange) {
  for (int draw = 0; draw < 20; ++draw) EXPECT_FALSE(LastingChange([](int) { return 0; }));
  EXPECT_FALSE(LastingChange([](int hour) { return std::log(1 - std::exp((hour - 239.5) / 3)); }));
  EXPECT_FALSE(LastingChange([](int hour) { return hour >= 216 + 14 ? -9 : 0; }));
  EXPECT_FALSE(LastingChange([](int hour) { return hour >= 226 && hour < 238 ? -0.5 : 0; }));
  EXPECT_FALSE(
      LastingChange([](int hour) { return hour / 24 % 7 == 2 && hour % 24 >= 14 ? 0.4 : 0; }));
}

TEST_F(TimedCells, JobsThatJumpAheadOfAHoleOfTheirLengthAreMovedIntoIt) {
  EXPECT_EQ(LastDayAfter({0, 1, 2, 368, 4}), 4);
  EXPECT_EQ(LastDayAfter({0, 1, 2, 10, 4}, /*first_hour=*/8), 5);
  EXPECT_EQ(LastDayAfter({0, 31, 32, 33, 4}), 4);
}

TEST_F(TimedCells, AGapMayBeFilledInAnyOrderAfterTheLatestNight) {
  EXPECT_EQ(LastDayAfter({0, 1, 2, 368, 3, 4}), 368);
  EXPECT_EQ(LastDayAfter({0, 1, 2, 368, 3, 4}, /*first_hour=*/8), 369);
  EXPECT_EQ(LastDayAfter({0, 1, 2, 368, 367, 366}), 368);
  EXPECT_EQ(LastDayAfter({0, 1, 2, 368, 9, 10}), 368);
  EXPECT_EQ(LastDayAfter({0, 1, 2, 6, 4, 3, 5}), 6);
  EXPECT_EQ(LastDayAfter({368, 1, 2}), 368);
}

}  // namespace
}  // namespace nightjar
