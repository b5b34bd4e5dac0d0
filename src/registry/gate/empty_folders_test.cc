#include "registry/gate/empty_folders.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

using testing::HasSubstr;

// The objection to one empty folder beside one file, at five o'clock on 31 January 2027.
std::string ObjectionToFolder(const std::string& folder, const std::string& file = "a/part",
                              const std::vector<std::string>& patterns = {}) {
  const InputSurvey input{.files = {{"/logs/" + file}}, .empty_folders = {"/logs/" + folder + "/"}};
  Findings findings;
  CheckEmptyFolders(input, patterns, absl::CivilHour(2027, 1, 31, 5), findings);
  pb::GatePlan plan;
  const std::vector<Refusal> refusals = findings.Settle(plan);
  return refusals.empty() ? "" : refusals[0].reason;
}

TEST(EmptyFolders, AnHourThatIsNotOverMayBeEmpty) {
  for (const char* folder :
       {"dt=2027-01-31/hour=05", "dt=20270131/hr=23", "year=2027/month=1/day=31/hour=6",
        "dt=2027-01-31/region=north/hour=05", "region=north/dt=2027-02-01", "dt=2027013105",
        "dt=2027-01-31-05", "dt=2027-01-31T05"}) {
    EXPECT_EQ(ObjectionToFolder(folder, "dt=2027-01-31/hour=04/part"), "") << folder;
  }
}

TEST(EmptyFolders, AnyOtherFolderIsRefused) {
  for (const char* folder :
       {"dt=2027-01-31/hour=04", "dt=2027-01-30/hour=23", "dt=2027-01-31/region=6", "hour=23",
        "dt=2027-01-31", "dt=2027013104", "shop=20991399", "shop=2099", "region=north", "north"}) {
    EXPECT_THAT(ObjectionToFolder(folder), HasSubstr("has no files")) << folder;
  }
}

TEST(EmptyFolders, AnHourHasComeIfAnotherFolderHasRowsOfIt) {
  EXPECT_NE(ObjectionToFolder("dt=2027-02-03/region=north", "dt=2027-02-03/region=east/part"), "");
  EXPECT_NE(ObjectionToFolder("dt=2027-01-31/hour=06", "dt=2027-01-31/hour=07/part"), "");
}

TEST(EmptyFolders, APatternNamesFoldersAtAnyDepth) {
  const std::string folder = "dt=2027-01-03/region=north/hour=03";
  for (const char* pattern : {"region=north", "hour=0[0-5]", "dt=*/region={north,south}/",
                              "/logs/**/hour=03", "region=*"}) {
    EXPECT_EQ(ObjectionToFolder(folder, "a/part", {"other", pattern}), "") << pattern;
  }
  for (const char* pattern : {"region=nor", "north", "dt=*/hour=03", "/", "hour=03/more"}) {
    EXPECT_NE(ObjectionToFolder(folder, "a/part", {pattern}), "") << pattern;
  }
}

TEST(EmptyFolders, TheRefusalHasALineThatHoldsOnLaterDays) {
  for (const char* folder : {"dt=2027-01-03/region=north", "region=north/dt=2027-01-03"}) {
    EXPECT_THAT(ObjectionToFolder(folder), HasSubstr(R"(may-be-empty = ["region=north"])"));
  }
}

}  // namespace
}  // namespace nightjar
