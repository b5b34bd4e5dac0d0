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

TEST_F(TableFit, AQuietWeekendIsLearntFromItsFirstTime) {
  AddHours(0, 7 * 24);
  for (pb::Cell& cell : *table_.mutable_cells()) {
    if (cell.day() < 5) continue;
    cell.set_weight(cell.weight() / 16);
    cell.set_clicks(cell.clicks() / 16);
  }
  EXPECT_NEAR(EffectOf(kSaturday), 0.3, 0.04);
}

TEST_F(TableFit, QuietFirstDaysOfAJobCountUnlessTheyMayBeLateRows) {
  AddHours(0, 10 * 24);
  for (pb::Cell& cell : *table_.mutable_cells()) {
    cell.set_job(cell.day() >= 5 ? 1 : 0);
    if (cell.day() % 7 < 5) continue;
    cell.set_weight(cell.weight() / 16);
    cell.set_clicks(cell.clicks() / 16);
  }
  EXPECT_NEAR(EffectOf(kSaturday), 0.3, 0.04);
  table_.mutable_cells()->DeleteSubrange(0, 5 * 24);
  EXPECT_NEAR(EffectOf(kSaturday), 0, 0.01);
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

// Series without the noise of drawn clicks, so that the limits can be tight. Days count from a
// Monday, and a job has the information of 10,000 clicks unless it is given fewer rows.
class ExactTableFit : public testing::Test {
 protected:
  static double Weekend(int day) { return day % 7 >= 5 ? 0.25 : 0; }
  static double Cycle(int hour) { return 0.3 * std::cos(hour * std::numbers::pi / 12); }

  // The first column names the day, and the fit is not told that it has a weekend.
  ExactTableFit() {
    pb::TableColumn& names = *table_.add_columns();
    while (names.values_size() < 7) names.add_values();
    pb::TableColumn& hours = *table_.add_columns();
    hours.set_is_hours(true);
    while (hours.values_size() < 24) hours.add_values();
  }

  void Add(int day, int name, int hour, double level, float rows = kRowsOfJob) {
    pb::Cell& cell = *table_.add_cells();
    cell.set_day(day);
    SetValue(cell, 0, name);
    SetValue(cell, 1, hour);
    cell.set_weight(rows);
    cell.set_clicks(static_cast<float>(rows * Sigmoid(level - 1.4)));
    cell.set_slope(1);
  }

  void AddDays(int first, int end, const std::function<double(int)>& level) {
    for (int day = first; day < end; ++day) Add(day, day % 7, -1, level(day));
  }

  void ExpectWeek(const std::function<double(int)>& level, double allowed = 0.025) {
    const std::vector<double> effects = FitEffects(table_)[0];
    for (int day = 1; day < 7; ++day) {
      EXPECT_NEAR(effects[day] - effects[0], level(day) - level(0), allowed) << "day " << day;
    }
  }

  static constexpr float kRowsOfJob = 62'500;
  pb::LevelTable table_;
};

TEST_F(ExactTableFit, TwoWeeksShowTheWeekendAndOneShowsNothing) {
  AddDays(0, 7, Weekend);
  ExpectWeek([](int) { return 0; }, 0);
  AddDays(7, 14, Weekend);
  ExpectWeek(Weekend);
}

TEST_F(ExactTableFit, ALastingChangeAHolidayAndATrendBelongToNoWeekday) {
  AddDays(0, 28, [](int day) { return Weekend(day) + (day >= 17) - (day == 22) + day * 0.005; });
  ExpectWeek(Weekend);
}

TEST_F(ExactTableFit, ASteadyFallBelongsToNoWeekday) {
  AddDays(0, 21, [](int day) { return Weekend(day) - day * 0.05; });
  ExpectWeek(Weekend);
}

TEST_F(ExactTableFit, AFewClicksAfterMidnightSayNothingOfTheirWeekday) {
  for (int day = 0; day < 14; ++day) {
    Add(day, day % 7, -1, Weekend(day));
    table_.mutable_cells()->rbegin()->set_job(day);
    Add(day + 1, day % 7, -1, 20, kRowsOfJob / 500);
    table_.mutable_cells()->rbegin()->set_job(day);
    table_.mutable_cells()->rbegin()->set_hours_left(23);
  }
  ExpectWeek(Weekend);
}

TEST_F(ExactTableFit, WeightsThatAreMeasuredChangeNothing) {
  for (int hour = 0; hour < 24 * 4; ++hour) Add(hour / 24, -1, hour % 24, Cycle(hour), 100);
  const double plain = FitEffects(table_)[1][0];
  for (pb::Cell& cell : *table_.mutable_cells()) {
    cell.set_weight(100 * cell.weight());
    cell.set_clicks(100 * cell.clicks());
  }
  EXPECT_NEAR(FitEffects(table_, {.dispersion = 100})[1][0], plain, 1e-3);
  EXPECT_GT(FitEffects(table_)[1][0], plain + 0.01);
  for (pb::Cell& cell : *table_.mutable_cells()) cell.set_weight_of_trial(100);
  EXPECT_NEAR(FitEffects(table_)[1][0], plain, 1e-3);
}

TEST_F(ExactTableFit, NightsThatSpanMidnightShowEachDay) {
  for (int day = 0; day < 28; ++day) {
    Add(day, day % 7, -1, Weekend(day), kRowsOfJob / 4);
    Add(day, (day + 1) % 7, -1, Weekend(day + 1), kRowsOfJob * 3 / 4);
  }
  ExpectWeek(Weekend);
}

TEST_F(ExactTableFit, HourlyJobsJoinIntoDays) {
  for (int hour = 0; hour < 21 * 24; ++hour) {
    Add(hour / 24, hour / 24 % 7, hour % 24, Weekend(hour / 24) + hour % 24 * 0.02);
  }
  ExpectWeek(Weekend);
}

TEST_F(ExactTableFit, AnOldPatternIsForgottenAfterFourWeeksOfSix) {
  AddDays(0, 14, Weekend);
  AddDays(14, 42, [](int day) { return -Weekend(day); });
  ExpectWeek([](int day) { return -Weekend(day); }, 0.028);
}

TEST_F(ExactTableFit, TheCycleIsLearntAndALastingChangeIsNot) {
  for (int hour = 0; hour < 24 * 9; ++hour)
    Add(hour / 24, -1, hour % 24, Cycle(hour) + (hour > 130));
  const std::vector<double> effects = FitEffects(table_)[1];
  for (int hour = 0; hour < 24; ++hour) EXPECT_NEAR(effects[hour], Cycle(hour), 0.011) << hour;
}

TEST_F(ExactTableFit, DifferencesWithinChanceGiveNoHours) {
  for (int hour = 0; hour < 24 * 4; ++hour) Add(hour / 24, -1, hour % 24, Cycle(hour / 12 * 12), 1);
  EXPECT_NEAR(FitEffects(table_)[1][0], 0, 0.01);
}

TEST_F(ExactTableFit, ALongerOfficeDayGivesItsLastHourNoLevel) {
  for (int day = 0; day < 14; ++day) {
    for (int hour = 9; hour < 17 + day % 2; ++hour) Add(day, -1, hour, day % 2, kRowsOfJob / 8);
  }
  EXPECT_NEAR(FitEffects(table_)[1][17], 0, 0.01);
}

// Of a job of 64,000 rows in eight parts, as `deep` has them. The result is by how much the level
// lies above the whole job's. Rows click at 10%, but those of the last 64ths at `late_rate`.
double LateChange(double late_rate, int late_64ths) {
  std::vector<Period> periods(kUsualParts, {{}, 1.0 / kUsualParts});
  std::vector<pb::Cell> all(64);
  for (int lot = 0; pb::Cell & cell : all) {
    cell.set_weight(1000);
    cell.set_clicks(static_cast<float>(1000 * (lot < 64 - late_64ths ? 0.1 : late_rate)));
    cell.set_slope(1);
    periods[lot++ * kUsualParts / 64].cells.push_back(cell);
  }
  return FollowLevel(periods, {.drift = 0.02, .jump_chance = 0.05}).level - LevelOfCells(all);
}

TEST(FollowLevel, FollowsALateChangeOnlyBeyondChance) {
  EXPECT_NEAR(LateChange(0.1, 0), 0, 0.001);
  EXPECT_NEAR(LateChange(0.11, 2), 0, 0.005);
  EXPECT_NEAR(LateChange(0.09, 32), -0.04, 0.005);  // Of -0.058, which is barely beyond chance.
  EXPECT_NEAR(LateChange(0.12, 16), 0.16, 0.02);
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

// By how much the level follows a second day that lies `change` above the first.
double Followed(double change, Gauge gauge) {
  std::vector<Period> periods;
  for (const double level : {0.0, change}) {
    pb::Cell& cell = periods.emplace_back().cells.emplace_back();
    cell.set_weight(static_cast<float>(1000 * gauge.dispersion / gauge.unit / gauge.unit));
    cell.set_clicks(static_cast<float>(cell.weight() * Sigmoid(level * gauge.unit)));
    cell.set_slope(1);
  }
  return FollowLevel(periods, {.drift = 0.02, .jump_chance = 0.05}, gauge).level / gauge.unit;
}

TEST(FollowLevel, IsTheSameForHeavyRowsAndForAmountsThatVaryLittle) {
  for (const double change : {0.1, 0.5}) {
    EXPECT_NEAR(Followed(change, {.dispersion = 100}), Followed(change, {}), 0.005);
    EXPECT_NEAR(Followed(change, {.unit = 0.01}), Followed(change, {}), 0.005);
  }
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
