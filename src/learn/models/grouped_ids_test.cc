#include "learn/models/grouped_ids.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "registry/model_io/features.h"

namespace nightjar {
namespace {

// The groups are numbered wholly in Add, partly in Add, or wholly in Seal, and then change roles.
TEST(GroupedIds, GivesEachDistinctFeatureOneIdAndItsCount) {
  constexpr std::array<uint64_t, 4> kValues = {3, 530, 100'000, 900};
  std::mt19937_64 random(1);
  GroupedIds groups(kValues.size());
  for (size_t step = 0; step < kValues.size(); ++step) {
    std::vector features(kValues.size(), std::vector<Feature>(3001));
    std::vector ids(kValues.size(), std::vector<uint32_t>(3001));
    std::map<Feature, uint32_t> counts;
    groups.Clear();
    for (size_t group = 0; group < kValues.size(); ++group) {
      for (Feature& feature : features[group]) {
        feature = Mix64(group << 32 | random() % kValues[(group + step) % kValues.size()]);
        ++counts[feature];
      }
      if (group == 0) {
        groups.features(group) = features[group];
        continue;
      }
      groups.Add(group, std::span(features[group]).first(700));
      groups.Add(group, std::span(features[group]).subspan(700));
    }
    groups.Seal(10, 10, [&](size_t group) { return ids[group].data(); });
    ASSERT_EQ(groups.keys().size(), counts.size());
    for (size_t group = 0; group < kValues.size(); ++group) {
      for (size_t i = 0; const Feature feature : features[group]) {
        const uint32_t id = ids[group][i++];
        ASSERT_EQ(groups.keys()[id], KeyOfFeature(feature, 0));
        ASSERT_EQ(groups.counts()[id], counts[feature]);
        ASSERT_EQ(id < groups.frequent(), counts[feature] >= 10);
        ASSERT_EQ(id<groups.repeated(), counts[feature]> 1);
      }
    }
  }
}

TEST(GroupedIds, ACrewGivesTheSameIds) {
  constexpr size_t kGroups = 9, kRows = 2000;
  const auto number = [](Crew* crew) {
    std::mt19937_64 random(2);
    GroupedIds groups(kGroups);
    for (size_t group = 0; group < kGroups; ++group) {
      std::vector<Feature> features(kRows);
      for (Feature& feature : features) feature = Mix64(group << 32 | random() % (4 << group * 2));
      groups.Add(group, features);
    }
    std::vector<uint32_t> ids(kGroups * kRows);
    groups.Seal(
        10, 10, [&](size_t group) { return &ids[group * kRows]; }, crew);
    return std::tuple(ids, std::vector(groups.keys().begin(), groups.keys().end()),
                      std::vector(groups.counts().begin(), groups.counts().end()));
  };
  Crew crew(3);
  EXPECT_EQ(number(&crew), number(nullptr));
}

}  // namespace
}  // namespace nightjar
