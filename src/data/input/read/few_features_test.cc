#include "data/input/read/few_features.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace nightjar {
namespace {

TEST(FewFeatures, FindsEachMemberInEachPlaceAndNothingElse) {
  std::mt19937_64 random(1);
  for (size_t count = 0; count <= FewFeatures::kMostMembers; ++count) {
    std::vector<Feature> members(count), column(21);
    std::ranges::generate(members, std::ref(random));
    std::ranges::generate(column, std::ref(random));
    const FewFeatures few(members);
    EXPECT_FALSE(few.HasAnyOf({}));
    for (Feature& place : column) {
      for (const Feature member : members) {
        place = member;
        EXPECT_TRUE(few.HasAnyOf(column));
        place ^= Feature{1} << 40;  // It still has the member's low half.
        EXPECT_FALSE(few.HasAnyOf(column));
      }
    }
  }
}

TEST(FewFeatures, MembersMayShareTheirLowHalves) {
  const Feature members[] = {0, 0, 5, (Feature{1} << 32) + 5};
  for (const Feature member : members) {
    EXPECT_TRUE(FewFeatures(members).HasAnyOf(std::vector<Feature>(8, member)));
  }
}

}  // namespace
}  // namespace nightjar
