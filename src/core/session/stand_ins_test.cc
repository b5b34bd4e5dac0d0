#include "core/session/stand_ins.h"

#include <gmock/gmock.h>

#include "core/session/testing.h"

namespace nightjar::testing {
namespace {

using ::testing::ElementsAre;

constexpr ShardId kShards = 4;
constexpr uint64_t kRowsNow = 5000;

pb::JobShape JobWithRowsInFlight() {
  pb::JobShape job = TestJob(kShards);
  job.set_step_rows(50);
  job.set_rows_in_flight(1000);
  job.set_standing_turns(true);
  pb::MatrixSpec& network = *job.add_matrices();  // All of it is on shard 0.
  network.set_rule(pb::MatrixSpec::WINDOW_ADAM);
  network.set_rows(1);
  network.set_width(1);
  return job;
}

// Two tasks have steps of 50 rows. Each shard has one weight, which is the number of rows that it
// reflects.
class StandInsTest : public ::testing::Test {
 protected:
  Read ReadAt(TaskClock clock) { return Read::Create(job_, {{keys_, clock}}, 0).value(); }

  void Answer(Read& read, ShardId shard, uint64_t lacking, uint64_t spare_ticks = 9) {
    const ReplyHeader header{.shard = shard,
                             .job_rows = kRowsNow - lacking,
                             .arrived_rows = kRowsNow,
                             .spare_ticks = spare_ticks};
    Bytes values;
    values.Put(std::array{static_cast<float>(header.job_rows), 0.0F});
    ASSERT_TRUE(read.Accept(header, std::move(values)));
    stand_ins_.OnReply(now_, header);
  }
  void AnswerOthers(Read& read, uint64_t lacking = 0) {
    for (ShardId shard = 1; shard < kShards; ++shard) Answer(read, shard, lacking);
  }
  bool Suffice(const Read& earlier, const Read& wanted) const {
    return stand_ins_.Suffice(now_, std::array{&earlier, &wanted});
  }

  const pb::JobShape job_ = JobWithRowsInFlight();
  const std::shared_ptr<const RoutedKeys> keys_ =
      RouteKeys(job_, kDense, std::vector<Key>{0, 1, 2, 3}).value();
  StandIns stand_ins_{job_};
  Time now_;
  Read earlier_ = ReadAt(10);
  Read wanted_ = ReadAt(13);
};

TEST_F(StandInsTest, EachShardGivesItsNewestReply) {
  Answer(earlier_, 0, 300);
  AnswerOthers(earlier_, 200);
  Answer(wanted_, 2, 100);
  ASSERT_TRUE(Suffice(earlier_, wanted_));
  std::array<float, kShards> values{};
  ASSERT_TRUE(
      stand_ins_.Complete(std::array<const Read*, 2>{&earlier_, &wanted_}).Get(0, values).ok());
  EXPECT_THAT(values, ElementsAre(4700, 4800, 4900, 4800));

  stand_ins_.OnStep(now_);
  stand_ins_.OnStep(now_);  // An empty step has no gradients.
  pb::WorkerReport report;
  stand_ins_.Report(report);
  EXPECT_EQ(report.fast_steps(), 1);
  EXPECT_EQ(report.late_rows(), 200);
}

TEST_F(StandInsTest, AShardThatHasNeverAnsweredIsWaitedFor) {
  AnswerOthers(wanted_);
  EXPECT_FALSE(Suffice(earlier_, wanted_));
}

TEST_F(StandInsTest, AReplyServesOnlyTheClocksThatTheBoundWouldHaveLetThrough) {
  Answer(earlier_, 0, 0, /*spare_ticks=*/3);
  AnswerOthers(earlier_);
  EXPECT_TRUE(Suffice(earlier_, ReadAt(13)));
  EXPECT_FALSE(Suffice(earlier_, ReadAt(14)));
}

TEST_F(StandInsTest, NoStandInForTheNetworkLacksMoreThanTheRowsInFlight) {
  AnswerOthers(wanted_);
  Answer(earlier_, 0, 900);
  EXPECT_TRUE(Suffice(earlier_, wanted_));
  Read older = ReadAt(9);
  Answer(older, 0, 901);
  EXPECT_FALSE(Suffice(older, wanted_));
}

TEST_F(StandInsTest, AShardWithoutTheNetworkMayLagFurther) {
  for (const ShardId shard : {0, 2, 3}) Answer(wanted_, shard, 0);
  Answer(earlier_, 1, 1900);
  EXPECT_TRUE(Suffice(earlier_, wanted_));
}

TEST_F(StandInsTest, StandInsThatAreLateOnAverageWaitForFresherReplies) {
  Answer(earlier_, 0, 600);
  AnswerOthers(earlier_, 600);
  EXPECT_FALSE(Suffice(earlier_, wanted_));
  Answer(wanted_, 1, 100);
  EXPECT_TRUE(Suffice(earlier_, wanted_));
}

TEST_F(StandInsTest, AStandInAgesWhileNoRepliesCome) {
  stand_ins_.OnReply(now_, {.arrived_rows = kRowsNow - 1000});
  now_ += 1s;
  Answer(earlier_, 0, 0);
  AnswerOthers(earlier_);
  now_ += 400ms;
  EXPECT_TRUE(Suffice(earlier_, wanted_));
  now_ += 200ms;
  EXPECT_FALSE(Suffice(earlier_, wanted_));
}

}  // namespace
}  // namespace nightjar::testing
