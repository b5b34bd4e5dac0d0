#include "learn/calibration/day_levels.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "learn/calibration/day_columns.h"

namespace nightjar {
namespace {

double Weekend(int day) { return day % 7 >= 5 ? 0.25 : 0; }

// A series whose only column names the day. Its feature is the weekday, from 0 for Monday.
class DayLevelsTest : public testing::Test {
 protected:
  DayLevelsTest() {
    input_.add_columns("day");
    input_.add_encodings();
    averages_.add_columns();
  }

  void AddNight(const std::map<Feature, float>& shares, double level) {
    pb::Stretch night;
    night.set_level(static_cast<float>(level));
    night.set_information(1e4);
    pb::ColumnShares& column = *night.add_columns();
    column.set_column("day");
    for (const auto& [feature, share] : shares) {
      column.add_features(feature);
      column.add_shares(share);
    }
    LearnDayLevels(input_, night, averages_);
  }

  void AddDays(int days, const std::function<double(int)>& level) {
    for (int day = 0; day < days; ++day) AddNight({{day % 7, 1}}, level(day));
  }

  void ExpectWeek(const std::function<double(int)>& level) const {
    const std::vector<Feature> week{0, 1, 2, 3, 4, 5, 6};
    std::vector<float> margins(week.size());
    AddDayLevels(averages_.columns(0), week, margins);
    for (int day = 1; day < 7; ++day) {
      EXPECT_NEAR(margins[day] - margins[0], level(day) - level(0), 0.025) << "day " << day;
    }
  }

  pb::InputSpec input_;
  pb::ColumnAverages averages_;
};

TEST_F(DayLevelsTest, TwoWeeksShowTheWeekend) {
  AddDays(14, [](int day) { return Weekend(day) - 2; });
  ExpectWeek(Weekend);
}

TEST_F(DayLevelsTest, AValueThatHasNotComeBackHasNoLevel) {
  AddDays(7, Weekend);
  EXPECT_TRUE(averages_.columns(0).day_levels().empty());
}

TEST_F(DayLevelsTest, ALastingChangeAHolidayAndATrendBelongToNoWeekday) {
  AddDays(28, [](int day) { return Weekend(day) + (day >= 17) - (day == 22) + day * 0.005; });
  ExpectWeek(Weekend);
}

TEST_F(DayLevelsTest, NightsThatSpanMidnightShowEachDay) {
  for (int day = 0; day < 28; ++day) {
    AddNight({{day % 7, 0.25}, {(day + 1) % 7, 0.75}}, Weekend(day) / 4 + Weekend(day + 1) * 3 / 4);
  }
  ExpectWeek(Weekend);
}

TEST_F(DayLevelsTest, HourlyJobsJoinIntoDays) {
  for (int hour = 0; hour < 21 * 24; ++hour) {
    AddNight({{hour / 24 % 7, 1}}, Weekend(hour / 24) + hour % 24 * 0.02);
  }
  EXPECT_EQ(averages_.stretches_size(), 21);
  ExpectWeek(Weekend);
}

TEST_F(DayLevelsTest, AnOldPatternIsForgotten) {
  AddDays(70, Weekend);
  EXPECT_EQ(averages_.stretches_size(), 42);
  AddDays(28, [](int day) { return -Weekend(day); });
  ExpectWeek([](int day) { return -Weekend(day); });
}

TEST_F(DayLevelsTest, WeightsAreHeldForWeekdaysAndForAColumnWhoseValueHasComeBack) {
  AddDays(7, Weekend);
  pb::JobSpec job;
  *job.mutable_input() = input_;
  *job.mutable_averages() = averages_;
  pb::ColumnShares& tonight = *job.add_day_columns() = averages_.stretches(0).columns(0);
  EXPECT_EQ(HeldDays(job).size(), 7);
  tonight.set_features(0, 99);
  EXPECT_TRUE(HeldDays(job).empty());
  job.mutable_input()->mutable_encodings(0)->set_type(pb::ColumnEncoding::WEEKDAY);
  EXPECT_EQ(HeldDays(job).size(), 8);
}

TEST_F(DayLevelsTest, ARareFlagGetsNoLevel) {
  for (int night = 0; night < 40; night += 2) {
    AddNight({{0, 0.96}}, 0);
    AddNight({{0, 0.94}, {1, 0.06}}, 0.1);
  }
  EXPECT_TRUE(averages_.columns(0).day_levels().empty());
}

TEST_F(DayLevelsTest, ADayColumnHasOneOrTwoValuesBesideStraysAndEmpties) {
  const auto find = [&](const std::map<Feature, int>& counts) {
    Rows sample{.columns = {{}}};
    for (const auto& [feature, rows] : counts) {
      sample.columns[0].insert(sample.columns[0].end(), rows, feature);
    }
    sample.labels.resize(sample.columns[0].size());
    const std::vector<pb::ColumnShares> found = FindDayColumns(input_, sample, {{Feature{0}}});
    return found.empty() ? std::vector<float>()
                         : std::vector(found[0].shares().begin(), found[0].shares().end());
  };
  EXPECT_EQ(find({{1, 98}, {2, 2}}), std::vector{0.98F});
  EXPECT_EQ(find({{0, 50}, {1, 10}, {2, 40}}), (std::vector{0.1F, 0.4F}));
  EXPECT_TRUE(find({{1, 30}, {2, 30}, {3, 40}}).empty());
  EXPECT_TRUE(find({{0, 100}}).empty());
}

}  // namespace
}  // namespace nightjar
