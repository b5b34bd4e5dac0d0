#include "learn/calibration/telling_entries.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace nightjar {
namespace {

using testing::ElementsAre;

constexpr Feature kSine = 100;
constexpr Feature kPrice = 101;
constexpr Feature kFirstTag = 200;
constexpr Feature kFirstDayItem = 300;

// Both columns hold the weekday. Each row has a vector of two numbers, and then two items.
Rows RowsOfWeek(bool entries_tell_day) {
  std::mt19937 random(1);  // NOLINT(cert-*)
  Rows rows;
  rows.columns.resize(2);
  for (Feature row = 0; row < 140; ++row) {
    const Feature told = entries_tell_day ? row % 7 : random() % 7;
    rows.labels.push_back(0);
    for (auto& column : rows.columns) column.push_back(row % 7);
    rows.features.insert(rows.features.end(),
                         {kSine, kPrice, kFirstTag + random() % 5, kFirstDayItem + told});
    const float price = static_cast<float>(random() % 1000);
    rows.values.insert(rows.values.end(), {static_cast<float>(told), price, 1, 1});
    rows.row_ends.push_back(rows.features.size());
  }
  return rows;
}

const std::vector<uint32_t> kBothColumns{0, 1};

TEST(TellingEntries, GoWithTheValueAndLeaveTheOthers) {
  const Rows week = RowsOfWeek(true);
  Rows given = week;
  TellingEntries(week, kBothColumns).GiveValue(0, 5, given);
  ASSERT_EQ(given.row_ends, week.row_ends);
  for (size_t at = 0; at < week.features.size(); at += 4) {
    EXPECT_THAT(std::span(given.features).subspan(at, 4),
                ElementsAre(kFirstDayItem + 5, kSine, kPrice, week.features[at + 2]));
    EXPECT_THAT(std::span(given.values).subspan(at, 4), ElementsAre(1, 5, week.values[at + 1], 1));
  }
}

TEST(TellingEntries, CountForOneColumnOnly) {
  const Rows week = RowsOfWeek(true);
  const TellingEntries telling(week, kBothColumns);
  EXPECT_TRUE(telling.Tell(0));
  EXPECT_FALSE(telling.Tell(1));
}

TEST(TellingEntries, ANumberThatHasOnlyGrownInAYoungSeriesTellsNothing) {
  const Rows week = RowsOfWeek(true);
  const auto first_number_under = [&](const YoungWeek& order) {
    Rows given = week;
    TellingEntries(week, std::span(kBothColumns).subspan(0, 1), order).GiveValue(0, 5, given);
    return given.values[1];
  };
  EXPECT_EQ(first_number_under({0, {0, 1, 2, 3, 4, 5, 6}}), 0);
  EXPECT_EQ(first_number_under({0, {1, 2, 3, 4, 5, 6, 0}}), 5);
}

TEST(TellingEntries, NeitherChanceNorCopiesOfAHeavyRowTell) {
  Rows rows = RowsOfWeek(false);
  for (int copy = 0; copy < 50; ++copy) {
    rows.labels.push_back(0);
    for (auto& column : rows.columns) column.push_back(7);
    rows.features.push_back(kFirstTag + 9);
    rows.values.push_back(1);
    rows.row_ends.push_back(rows.features.size());
  }
  EXPECT_FALSE(TellingEntries(rows, kBothColumns).Tell(0));
}

}  // namespace
}  // namespace nightjar
