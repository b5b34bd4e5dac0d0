#include "learn/calibration/table_fit.h"

#include <gtest/gtest.h>

#include <functional>
#include <numbers>
#include <random>

#include "learn/calibration/cells.h"
#include "learn/calibration/level_filter.h"
#include "learn/calibration/log_odds.h"

namespace nightjar {
namespace {

// Hours count from a Monday's midnight. Weekends are 0.3 higher, and noon 0.6 above midnight.
class TableFit : public testing::Test {
 protected:
  static constexpr int kSaturday = 6;
  static constexpr int kWednesday = 3;

  TableFit() {
    pb::TableColumn& hours = *table_.add_columns();
    hours.set_is_hours(true);
    while (hours.values_size() < 24) hours.add_values();
    pb::TableColumn& weekdays = *table_.add_columns();
    weekdays.set_has_weekend(true);
    while (weekdays.values_size() < 7) weekdays.add_values();
  }

  void AddHours(int first, int end, const std::function<double(int)>& change = nullptr) {
    constexpr int kRows = 5000;
    for (int hour = first; hour < end; ++hour) {
      const int day = hour / 24;
      const double margin = -1.7 + (day % 7 >= 5 ? 0.3 : 0) + (change ? change(hour) : 0) -
                            0.3 * std::cos(hour * std::numbers::pi / 12);
      pb::Cell& cell = *table_.add_cells();
      cell.set_day(day);
      SetValue(cell, 0, hour % 24);
      SetValue(cell, 1, (day + 1) % 7);
      cell.set_weight(kRows);
      cell.set_clicks(
          static_cast<float>(std::binomial_distribution(kRows, Sigmoid(margin))(draw_)));
      cell.set_slope(1);
    }
  }

  // Relative to Tuesday.
  double EffectOf(int weekday) {
    const TableEffects effects = FitEffects(table_);
    return effects[1][weekday] - effects[1][2];
  }
  double NoonOverMidnight() {
    const TableEffects effects = FitEffects(table_);
    return effects[0][12] - effects[0][0];
  }

  pb::LevelTable table_;
  std::mt19937 draw_{1};  // NOLINT(cert-*)
};

TEST_F(TableFit, OneWeekTeachesTheHoursAndTheWeekend) {
  AddHours(0, 7 * 24);
  EXPECT_NEAR(EffectOf(kSaturday), 0.3, 0.04);
  EXPECT_NEAR(NoonOverMidnight(), 0.6, 0.04);
}

TEST_F(TableFit, OneNightAcrossMidnightTeachesTheWholeCycle) {
  AddHours(4, 28);
  const std::vector<double> hours = FitEffects(table_)[0];
  double difference = 0;  // Between the hours around noon, and those of the second date.
  for (int hour = 0; hour < 4; ++hour) difference += (hours[10 + hour] - hours[hour]) / 4;
  EXPECT_NEAR(difference, 0.55, 0.07);
}

TEST_F(TableFit, AHolidayIsNotItsWeekdays) {
  AddHours(0, 14 * 24, [](int hour) { return hour / 24 == 9 ? -0.4 : 0; });
  EXPECT_NEAR(EffectOf(kWednesday), 0, 0.04);
}

TEST_F(TableFit, AWeekdayThatDiffersTwiceIsLearnt) {
  const auto of_wednesdays = [](int hour) { return hour / 24 % 7 == 2 ? -0.4 : 0; };
  AddHours(0, 7 * 24, of_wednesdays);
  EXPECT_NEAR(EffectOf(kWednesday), 0, 1e-9);
  AddHours(7 * 24, 14 * 24, of_wednesdays);
  EXPECT_NEAR(EffectOf(kWednesday), -0.4, 0.04);
}

TEST_F(TableFit, ALastingChangeOnASaturdayIsNotTheWeekends) {
  AddHours(0, 21 * 24, [](int hour) { return hour / 24 >= 12 ? 0.4 : 0; });
  EXPECT_NEAR(EffectOf(kSaturday), 0.3, 0.04);
}

TEST_F(TableFit, AnOutageOfTwoHoursIsNotThoseHours) {
  AddHours(0, 14 * 24, [](int hour) { return hour / 2 == 10 * 12 + 6 ? -20 : 0; });
  EXPECT_NEAR(NoonOverMidnight(), 0.6, 0.04);
}

TEST_F(TableFit, APriorStandsUntilTheCellsShowOtherwise) {
  table_.mutable_columns(1)->mutable_values(kWednesday)->set_prior(0.5F);
  AddHours(0, 2 * 24);
  EXPECT_NEAR(EffectOf(kWednesday), 0.5, 0.01);
  AddHours(2 * 24, 14 * 24);
  EXPECT_NEAR(EffectOf(kWednesday), 0, 0.04);
}

double ClicksAfterALargeDay(float rows, float clicks) {
  std::vector<Period> periods;
  for (const auto& [weight, own] : {std::pair(1e5F, 1e4F), std::pair(rows, clicks)}) {
    pb::Cell& cell = periods.emplace_back().cells.emplace_back();
    cell.set_weight(weight);
    cell.set_clicks(own);
    cell.set_slope(1);
  }
  return rows * Sigmoid(FollowLevel(periods, {.drift = 0.02, .jump_chance = 0.05}).level);
}

TEST(FollowLevel, KeepsItsLevelThroughChanceAndFollowsARealChange) {
  EXPECT_NEAR(ClicksAfterALargeDay(1000, 115), 100, 2);
  EXPECT_NEAR(ClicksAfterALargeDay(1000, 200), 200, 5);
  EXPECT_NEAR(ClicksAfterALargeDay(1000, 30), 30, 5);
  EXPECT_NEAR(ClicksAfterALargeDay(10, 0), 1, 0.05);
  EXPECT_NEAR(ClicksAfterALargeDay(1e8, 1.0123e7), 1.0123e7, 1e3);
}

}  // namespace
}  // namespace nightjar
