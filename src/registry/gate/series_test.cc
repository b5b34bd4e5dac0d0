#include "registry/gate/series.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

pb::Night MakeNight(uint64_t rows, double rate) {
  pb::Night night;
  night.set_rows(rows);
  night.set_label_mean(rate);
  return night;
}

// Five weekdays, and a weekend with half the rows and a lower click rate.
Nights MakeWeek() {
  Nights nights;
  for (int day = 0; day < 7; ++day) {
    *nights.Add() = day < 5 ? MakeNight(1'000'000, 0.05) : MakeNight(500'000, 0.04);
  }
  return nights;
}

TEST(SeriesTest, WeightedRowsCountByTheirWorth) {
  const auto is_odd = [](uint64_t rows, double rate, double worth) {
    Nights nights;
    (*nights.Add() = MakeNight(rows, rate)).set_worth(worth);
    pb::Night halved = MakeNight(rows, rate / 2);
    halved.set_worth(worth);
    return OddClickRate(nights, halved).has_value();
  };
  EXPECT_FALSE(is_odd(10'000, 0.001, 0));
  EXPECT_TRUE(is_odd(10'000, 0.001, 250)) << "a thinned night";
  EXPECT_TRUE(is_odd(10'000, 0.1, 0));
  EXPECT_FALSE(is_odd(10'000, 0.1, 0.01)) << "a few rows hold the weight";
}

TEST(SeriesTest, AFirstWeekendFitsButAnHourDoesNot) {
  Nights nights;
  *nights.Add() = MakeNight(1'000'000, 0.05);
  EXPECT_FALSE(OddVolume(nights, 400'000, 1));
  EXPECT_FALSE(OddClickRate(nights, MakeNight(400'000, 0.036)));
  EXPECT_TRUE(OddVolume(nights, 1'000'000 / 24, 2));
}

TEST(SeriesTest, ALowWeekendDoesNotHideHalfTheClicksLost) {
  EXPECT_TRUE(OddClickRate(MakeWeek(), MakeNight(1'000'000, 0.025)));
  EXPECT_FALSE(OddClickRate(MakeWeek(), MakeNight(500'000, 0.036)));
}

TEST(SeriesTest, AnAcceptedNightMakesRoomOnlyForItsOwnKind) {
  Nights nights = MakeWeek();
  *nights.Add() = MakeNight(20'000, 0.05);
  EXPECT_FALSE(OddVolume(nights, 22'000, 1));
  EXPECT_TRUE(OddVolume(nights, 150'000, 1));
}

TEST(SeriesTest, FewClicksDifferOnlyByChance) {
  EXPECT_FALSE(OddClickRate(MakeWeek(), MakeNight(400, 0.02)));
}

TEST(SeriesTest, OneUnluckyNightOfFewClicksDoesNotHideHalfOfThemLost) {
  Nights nights;
  for (const double clicks : {100, 108, 78, 95, 112, 101, 97}) {
    *nights.Add() = MakeNight(2000, clicks / 2000);
  }
  EXPECT_TRUE(OddClickRate(nights, MakeNight(2000, 0.025)));
  EXPECT_FALSE(OddClickRate(nights, MakeNight(2000, 0.037)));
  *nights.Add() = MakeNight(2000, 0.028);
  nights.rbegin()->set_rate_jumped(true);
  EXPECT_FALSE(OddClickRate(nights, MakeNight(2000, 0.022)));
}

TEST(SeriesTest, SmallJobsHaveAnySizeUntilAWeekAgrees) {
  Nights nights;
  for (int day = 0; day < 7; ++day) {
    EXPECT_FALSE(OddVolume(nights, 80, 1));
    *nights.Add() = MakeNight(2000, 0.05);
  }
  EXPECT_TRUE(OddVolume(nights, 80, 1));
  EXPECT_FALSE(OddVolume(nights, 800, 1));
}

TEST(SeriesTest, RatingsOnAnotherScaleDoNotFit) {
  Nights nights;
  *nights.Add() = MakeNight(100'000, 3.5);
  EXPECT_TRUE(OddMeanRating(nights, MakeNight(100'000, 7), 2));
  EXPECT_FALSE(OddMeanRating(nights, MakeNight(100'000, 3.7), 1));
}

}  // namespace
}  // namespace nightjar
