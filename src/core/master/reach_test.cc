#include "core/master/state/reach.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

// Machines 0 and 1 run the servers "a" and "b". Each machine of `answers` reaches those named.
void SurveyTwoSites(Reach& reach, Moment now, const std::map<MachineId, std::string>& answers) {
  reach.BeginSurvey(now, {0, 1, 2, 3}, {{"a", 0}, {"b", 1}});
  for (const auto& [from, names] : answers) {
    pb::LinkSurvey answer;
    answer.set_number(reach.order().number());
    for (const char name : names) answer.add_addresses(std::string(1, name));
    reach.OnAnswer(from, answer);
  }
  EXPECT_FALSE(reach.Advance(now + 1s));
  EXPECT_TRUE(reach.Advance(now + 2s));
}

TEST(Reach, NeitherADeadServerNorASilentAgentShowsACut) {
  Reach reach;
  SurveyTwoSites(reach, 1s, {{0, "a"}, {1, "a"}, {2, ""}});
  EXPECT_THAT(reach.CutFrom(0), testing::ElementsAre(2));
  EXPECT_THAT(reach.CutFrom(1), testing::IsEmpty());
}

TEST(Reach, ACutLastsUntilBothEndsGetThroughOrItIsForgotten) {
  Reach reach;
  SurveyTwoSites(reach, 1s, {{0, "a"}, {1, "b"}, {2, "a"}});
  SurveyTwoSites(reach, 4s, {{0, "ab"}, {1, "b"}});
  EXPECT_EQ(reach.Misses(0, 1), 2);
  SurveyTwoSites(reach, 7s, {{0, "ab"}, {1, "ab"}});
  EXPECT_THAT(reach.CutFrom(1), testing::ElementsAre(2));
  reach.Advance(3s + kTroubleLasts);
  EXPECT_THAT(reach.CutFrom(1), testing::IsEmpty());
}

}  // namespace
}  // namespace nightjar
