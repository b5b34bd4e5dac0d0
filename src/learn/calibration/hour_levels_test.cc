#include "learn/calibration/hour_levels.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "learn/calibration/day_levels.h"

namespace nightjar {
namespace {

double DailyCycle(int hour) { return 0.3 * std::cos(hour * std::numbers::pi / 12); }

class HourLevelsTest : public testing::Test {
 protected:
  HourLevelsTest() {
    for (const char* name : {"shown", "logged"}) {
      input_.add_columns(name);
      input_.add_encodings();
      averages_.add_columns();
    }
  }

  void AddJob(int first, int hours, double level, float information = 1e4) {
    pb::Stretch part;
    part.set_level(static_cast<float>(level));
    part.set_information(information);
    for (const std::string& name : input_.columns()) {
      pb::ColumnShares& column = *part.add_columns();
      column.set_column(name);
      for (int hour = first; hour < first + hours; ++hour) {
        column.add_features(hour % 24);
        column.add_shares(1 / static_cast<float>(hours));
      }
    }
    LearnHourLevels(input_, part, averages_);
  }

  float LevelOf(Feature hour) const {
    float margin = 0;
    for (const auto& column : averages_.columns()) AddDayLevels(column, {&hour, 1}, {&margin, 1});
    return margin;
  }

  pb::InputSpec input_;
  pb::ColumnAverages averages_;
};

TEST_F(HourLevelsTest, TheCycleIsLearntOnceAndALastingChangeIsNot) {
  for (int hour = 0; hour < 24 * 9; ++hour) AddJob(hour, 1, DailyCycle(hour) + (hour > 130));
  for (int hour = 0; hour < 24; ++hour) EXPECT_NEAR(LevelOf(hour), DailyCycle(hour), 0.01) << hour;
}

TEST_F(HourLevelsTest, DifferencesWithinChanceGiveNoLevel) {
  for (int hour = 0; hour < 24 * 4; hour += 12) AddJob(hour, 12, DailyCycle(hour), 2);
  EXPECT_EQ(LevelOf(0), 0);
}

TEST_F(HourLevelsTest, DailyJobsOfOfficeHoursGiveNoLevel) {
  for (int day = 0; day < 14; ++day) AddJob(9, 8 + day % 2, day % 2);
  EXPECT_EQ(LevelOf(17), 0);
}

}  // namespace
}  // namespace nightjar
