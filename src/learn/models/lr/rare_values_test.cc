#include "learn/models/lr/rare_values.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "base/numbers.h"

namespace nightjar {
namespace {

struct Visitors {
  double deviation = 0;  // Of their effects in log odds.
  int copies = 1;        // Of their column.
  bool stay_in_one_place = false;
};

// 96,000 visits by 32,000 visitors, to ten sites whose click rates differ widely.
std::vector<Rows> SampleVisits(Visitors visitors) {
  constexpr uint64_t kPlaces = 32;
  constexpr uint64_t kOfPlace = 1000;
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  std::vector<double> effects(kPlaces * kOfPlace);
  for (double& effect : effects) effect = visitors.deviation * normal(random);
  std::vector<Rows> places(kPlaces);
  for (uint64_t place = 0; place < kPlaces; ++place) {
    Rows& rows = places[place];
    rows.columns.resize(1 + visitors.copies);
    for (int visit = 0; visit < 3000; ++visit) {
      const uint64_t home = visitors.stay_in_one_place ? place : random() % kPlaces;
      const uint64_t visitor = home * kOfPlace + random() % kOfPlace;
      const uint64_t site = visitor % 10;
      const double margin = effects[visitor] + 0.3 * static_cast<double>(site) - 3;
      const double draw = std::uniform_real_distribution<double>()(random);
      rows.labels.push_back(draw * (1 + std::exp(-margin)) < 1 ? 1 : 0);
      rows.columns[0].push_back(Mix64(1 + site));
      for (int copy = 1; copy <= visitors.copies; ++copy) {
        rows.columns[copy].push_back(Mix64(100 + visitor));
      }
    }
  }
  return places;
}

TEST(RareValues, TheirVarianceIsFoundAndIsSharedAmongCopies) {
  EXPECT_NEAR(VarianceOfRareValues(SampleVisits({.deviation = 1}), 500'000), 0.7, 0.2);
  EXPECT_NEAR(VarianceOfRareValues(SampleVisits({.deviation = 1, .copies = 2}), 500'000), 0.35,
              0.1);
}

TEST(RareValues, GetNoVarianceFromFrequentValuesOrFromOneSession) {
  EXPECT_LT(VarianceOfRareValues(SampleVisits({}), 500'000), 0.05);
  EXPECT_EQ(
      VarianceOfRareValues(SampleVisits({.deviation = 1, .stay_in_one_place = true}), 500'000), 0);
}

TEST(RareValues, AreNotSeenInASmallShareOfTheInput) {
  EXPECT_EQ(VarianceOfRareValues(SampleVisits({.deviation = 1}), 500'000'000), 0);
  EXPECT_EQ(VarianceOfRareValues({}, 0), 0);
}

}  // namespace
}  // namespace nightjar
