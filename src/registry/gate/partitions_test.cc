#include "registry/gate/partitions.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

class PartitionsTest : public testing::Test {
 protected:
  // Adds a night with so many rows in each folder, and returns the folders that seem emptied.
  std::vector<std::string> Night(const std::map<std::string, uint64_t>& folders) {
    InputSurvey input;
    for (const auto& [folder, rows] : folders) {
      if (rows == 0) input.empty_partitions.push_back(folder);
      if (rows > 0) input.files.push_back({.url = folder + "part.csv", .size = 10 * rows});
      input.estimated_rows += rows;
      input.bytes += 10 * rows;
    }
    std::vector<std::string> emptied = FindEmptiedPartitions(input, history_);
    pb::TrainedNight night;
    RecordPartitions(input, night);
    AddNight(night, history_);
    return emptied;
  }

  pb::InputHistory history_;
};

TEST_F(PartitionsTest, ARegionIsKnownWhereverTheDateStands) {
  Night({{"/dt=1/r=east/", 500}, {"/dt=1/r=north/", 500}});
  const pb::InputHistory first = history_;
  for (const char* folder : {"/dt=2/r=north/", "/r=north/dt=2/", "/r=north/"}) {
    history_ = first;
    EXPECT_THAT(Night({{"/dt=2/r=east/", 500}, {folder, 0}}), testing::ElementsAre(folder));
  }
}

TEST_F(PartitionsTest, NewSmallAndUsuallyEmptyPartitionsPass) {
  EXPECT_THAT(Night({{"/r=east/h=3/", 500},
                     {"/r=north/h=4/", 500},
                     {"/r=north/h=3/", 0},
                     {"/r=east/h=5/", 9}}),
              testing::IsEmpty());
  EXPECT_THAT(Night({{"/r=east/h=3/", 500},
                     {"/r=north/h=4/", 500},
                     {"/r=north/h=3/", 0},
                     {"/r=east/h=5/", 0},
                     {"/r=east/h=6/", 0}}),
              testing::IsEmpty());
}

TEST_F(PartitionsTest, TomorrowsPartitionPasses) {
  Night({{"/r=east/dt=1/", 500}});
  EXPECT_THAT(Night({{"/r=east/dt=2/", 500}, {"/r=east/dt=3/", 0}}), testing::IsEmpty());
  EXPECT_THAT(Night({{"/r=east/dt=3/", 500}, {"/r=east/dt=4/", 0}}), testing::IsEmpty());
}

TEST_F(PartitionsTest, AWindowsNewDayIsJudgedByItsOtherDays) {
  std::map<std::string, uint64_t> table;
  for (const std::string day : {"/dt=1/", "/dt=2/", "/dt=3/"}) {
    table.insert({{"/r=east" + day, 500}, {"/r=north" + day, 500}, {"/r=rare" + day, 60}});
  }
  table.insert({{"/r=east/dt=4/", 0}, {"/r=north/dt=4/", 0}, {"/r=rare/dt=4/", 0}});
  Night(table);
  table["/r=east/dt=4/"] = 500;
  table.insert({{"/r=east/dt=5/", 0}, {"/r=north/dt=5/", 0}});
  EXPECT_THAT(Night(table), testing::ElementsAre("/r=north/dt=4/"));
}

TEST_F(PartitionsTest, ALoneEmptyDayExcusesOnlyTheDaysThatItForetells) {
  for (const std::string month : {"/dt=2026-03-", "/dt=202603"}) {
    for (const int gap : {14, 17, 20}) {  // The new day is the 21st.
      history_.Clear();
      std::map<std::string, uint64_t> table;
      for (int day = 10; day <= 21; ++day) {
        if (day == 21) Night(table);
        table[month + std::to_string(day) + "/r=east/"] = 500;
        table[month + std::to_string(day) + "/r=north/"] = day == gap || day == 21 ? 0 : 500;
      }
      EXPECT_EQ(Night(table).size(), gap == 17 ? 1 : 0) << month << gap;
    }
  }
}

TEST_F(PartitionsTest, AJobOfOneRegionDoesNotHideTheOthers) {
  Night({{"/r=east/", 500}, {"/r=north/", 500}});
  Night({{"/late/r=east/", 500}});
  EXPECT_THAT(Night({{"/r=east/", 500}, {"/r=north/", 0}}), testing::ElementsAre("/r=north/"));
  EXPECT_THAT(Night({{"/r=east/", 500}, {"/r=north/", 0}}),
              testing::IsEmpty());  // It was accepted.
}

}  // namespace
}  // namespace nightjar
