#include "core/protocol/step_trailer.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <limits>

#include "core/protocol/data_frames.h"
#include "core/protocol/replication.pb.h"

namespace nightjar {
namespace {

using ::testing::ElementsAre;

absl::Status ParseTrailer(const Bytes& step, StepTrailer& trailer) {
  std::vector<Section> sections;
  return ParseSections({}, SectionKind::kLoggedStep, step.view(), sections, &trailer);
}

Bytes Written(const StepTrailer& trailer) {
  Bytes step;
  AppendTrailer(trailer, step);
  return step;
}

TEST(StepTrailer, AnEmptyOneTakesNoBytes) { EXPECT_EQ(Written({}).size(), 0); }

TEST(StepTrailer, CountersAddUpAndTheirRangeWidens) {
  pb::Counters totals;
  for (const StepCounters& counters :
       {StepCounters{2, 1, 3, {0.5}, 2, 4}, StepCounters{5, 0, 5, {1, 7, -2}},
        StepCounters{.sums = {0, 1}, .lowest = 3, .highest = 9}}) {
    StepTrailer trailer;
    ASSERT_TRUE(ParseTrailer(Written({counters}), trailer).ok());
    AddCounters(trailer.counters, totals);
  }
  EXPECT_EQ(totals.weighed_rows(), 7);
  EXPECT_EQ(totals.count(), 1);
  EXPECT_EQ(totals.weight(), 8);
  EXPECT_THAT(totals.sums(), ElementsAre(1.5, 8, -2));
  EXPECT_EQ(totals.range().lowest(), 2);
  EXPECT_EQ(totals.range().highest(), 9);
}

TEST(StepTrailer, RefusesCountersThatAreNotFiniteOrTooManyOrCutShort) {
  StepTrailer trailer;
  const double infinity = std::numeric_limits<double>::infinity();
  EXPECT_FALSE(ParseTrailer(Written({{.sums = {1, infinity}}}), trailer).ok());
  StepCounters many;
  many.sums.assign(kMaxCounterSums, 1);
  Bytes step = Written({many});
  EXPECT_TRUE(ParseTrailer(step, trailer).ok());
  step.Resize(step.size() - sizeof(double));
  EXPECT_FALSE(ParseTrailer(step, trailer).ok());
  many.sums.push_back(1);
  EXPECT_FALSE(ParseTrailer(Written({many}), trailer).ok());
}

TEST(StepTrailer, KeyedCountersDoNotDependOnTheOrderOfSteps) {
  const std::vector<KeyedCounter> first = {{7, 1, 2, 0b01, UINT64_MAX}, {3, 0, 1, 0, 0}};
  const std::vector<KeyedCounter> second = {{7, 1, 5, 0b11, 1}};
  KeyedCounters forward;
  KeyedCounters backward;
  for (const auto& step : {first, second}) forward.Add(AsBytes<KeyedCounter>(step));
  for (const auto& step : {second, first}) backward.Add(AsBytes<KeyedCounter>(step));
  EXPECT_EQ(forward.Serialize(), backward.Serialize());
  EXPECT_EQ(forward.Sorted().size(), 2);
  EXPECT_EQ(forward.Find(7, 1).count, 7);
  EXPECT_EQ(forward.Find(7, 1).bits, 0b11);
  EXPECT_TRUE(forward.Find(7, 1).sum == __uint128_t{1} << 64);
}

// 3 rows of weight 4, one click on a damaged line, labels that sum to 2.5, and ratings from 1 to 5.
TEST(StepTrailer, ReadsTheLabelsInALogOfRelease030) {
  const Bytes logged(
      absl::HexStringToBytes("000000000000000000000000ffff0000"
                             "030000000100000000000000000010400000000000000440"
                             "0000803f0000a040"));
  StepTrailer trailer;
  ASSERT_TRUE(ParseTrailer(logged, trailer).ok());
  EXPECT_EQ(Written(trailer).view(), logged.view());
  pb::Counters totals;
  AddCounters(trailer.counters, totals);

  // That release's snapshot of the same step.
  pb::SnapshotHead head;
  ASSERT_TRUE(head.ParseFromString(
      absl::HexStringToBytes("a2012208031001190000000000001040210000000000000440"
                             "2a0a0d0000803f150000a040")));
  EXPECT_EQ(totals.SerializeAsString(), head.counters().SerializeAsString());
  EXPECT_EQ(totals.weighed_rows(), 3);
  EXPECT_EQ(totals.count(), 1);
  EXPECT_EQ(totals.weight(), 4);
  EXPECT_THAT(totals.sums(), ElementsAre(2.5));
  EXPECT_EQ(totals.range().highest(), 5);
}

}  // namespace
}  // namespace nightjar
