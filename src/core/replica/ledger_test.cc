#include "core/replica/ledger.h"

#include <gmock/gmock.h>

#include "base/death_testing.h"

namespace nightjar {
namespace {

TEST(LedgerTest, ASnapshotWithoutAFirstLossBeginsAtItsMean) {
  const pb::JobShape job;
  pb::SnapshotHead head;
  Ledger(job).Save(head);
  head.set_rows(10);
  head.set_loss(500);
  EXPECT_EQ(Ledger::Load(job, head).value().totals().counters.first_loss(), 50);
  head.mutable_counters()->set_first_loss(2);
  EXPECT_EQ(Ledger::Load(job, head).value().totals().counters.first_loss(), 2);
}

// A master whose store was restored from a backup would otherwise grant those splits again.
TEST(LedgerTest, AMarkCountsTheSplitsOfAnOpenSpan) {
  pb::JobShape job;
  job.set_workers(1);
  Ledger ledger(job);
  Step fast;
  fast.header = {.attempt = 1, .summary = {.rows = 5}};
  fast.trailer.span_end = Position{2, 7};
  ledger.Record(fast);
  EXPECT_EQ(ledger.Mark(0).splits(), 3);
}

TEST(LedgerTest, ItNeverGrowsBeyondWhatCanBeReadBack) {
  pb::JobShape job;
  job.set_workers(1);
  Ledger ledger(job);
  Step step;
  step.header = {.attempt = 1};
  const std::string kept(kMaxKeptBytes, 'k');
  step.trailer.kept = kept;
  std::vector<KeyedCounter> counters(1 << 18);
  step.trailer.keyed_counters = AsBytes<KeyedCounter>(counters);
  for (uint64_t key = 0; !ledger.JudgeSize(step); ++step.header.number) {
    ASSERT_LT(key * sizeof(KeyedCounter), kMaxFrameBytes);
    for (KeyedCounter& counter : counters) counter.key = ++key;
    ledger.Record(step);
  }
  const Ledger::Totals& totals = ledger.totals();
  EXPECT_LT(totals.keyed_counters.bytes() + totals.kept.size(), kMaxFrameBytes);
  --step.header.number;  // A step that it holds is still acknowledged.
  EXPECT_FALSE(ledger.JudgeSize(step));
}

// A replica may start over only while it holds no step that its own job has acknowledged.
TEST(LedgerTest, TheStepsOfASavePointAreNotTheJobsOwn) {
  pb::JobShape job;
  job.set_workers(1);
  Ledger earlier(job);
  Step step;
  step.header = {.attempt = 1, .number = 0};
  earlier.Record(step);
  earlier.Inherit();
  pb::SnapshotHead head;
  earlier.Save(head);
  Ledger ledger = Ledger::Load(job, head).value();
  EXPECT_FALSE(ledger.HasSteps());
  step.header.number = 1;
  ledger.Record(step);
  EXPECT_TRUE(ledger.HasSteps());
}

TEST(LedgerDeathTest, AStepIsNeverRecordedTwiceOrFromAFencedAttempt) {
  pb::JobShape job;
  job.set_workers(1);
  Ledger ledger(job);
  Step step;
  step.header = {.attempt = 1, .number = 0};
  ledger.Record(step);
  NJ_EXPECT_BROKEN_INVARIANT(ledger.Record(step), "number");
  ledger.Record(TaskFence{0, 2});
  step.header.number = 1;
  NJ_EXPECT_BROKEN_INVARIANT(ledger.Record(step), "attempt");
}

class JoinTest : public testing::Test {
 protected:
  JoinTest() {
    job_.set_workers(2);
    job_.set_least_workers(1);
    job_.add_matrices();
    job_.add_matrices();
    ledger_ = Ledger(job_);
    for (const uint16_t matrix : {0, 0, 0, 1}) Tick(matrix);
    ledger_.Record(TaskJoin{1, pb::NUMBERED});
  }

  void Tick(uint16_t matrix) {
    Step step;
    step.header = {.attempt = 1, .number = ledger_.steps(0)};
    step.sections.emplace_back().matrix = matrix;
    step.sections.back().clock = ledger_.clocks(0)[matrix];
    ledger_.Record(step);
  }
  std::vector<uint64_t> Lowest() const {
    return {ledger_.lowest_clock(0), ledger_.lowest_clock(1)};
  }
  void SaveAndLoad() {
    pb::SnapshotHead head;
    ledger_.Save(head);
    ledger_ = Ledger::Load(job_, head).value();
  }

  pb::JobShape job_;
  Ledger ledger_{job_};
};

TEST_F(JoinTest, ATaskHoldsEachMatrixFromTheFirstPhaseAndStepsAfterTheSecond) {
  SaveAndLoad();
  Tick(0);
  EXPECT_THAT(Lowest(), testing::ElementsAre(4, 1));
  ledger_.Record(TaskJoin{1, pb::HELD});
  for (const uint16_t matrix : {0, 0, 1}) Tick(matrix);
  SaveAndLoad();
  EXPECT_THAT(Lowest(), testing::ElementsAre(4, 1));
  EXPECT_TRUE(ledger_.JudgeAttempt(1, 1));

  ledger_.Record(TaskJoin{1, pb::JOINED, std::vector<uint64_t>{5, 1}});
  ledger_.Record(TaskJoin{1, pb::HELD});  // A late order changes nothing.
  SaveAndLoad();
  EXPECT_THAT(Lowest(), testing::ElementsAre(5, 1));
  EXPECT_FALSE(ledger_.JudgeAttempt(1, 1));
  EXPECT_EQ(ledger_.MeanStepsFor(1), 1);
}

TEST_F(JoinTest, ATaskStartsWhereTheLastOneRetired) {
  ledger_.Record(TaskFence{0, 1, /*retired=*/1});
  EXPECT_THAT(Lowest(), testing::ElementsAre(3, 1));
  ledger_.Record(TaskJoin{1, pb::HELD});
  EXPECT_THAT(Lowest(), testing::ElementsAre(3, 1));
}

TEST_F(JoinTest, NoTaskJoinsOnceAllHaveRetired) {
  for (const uint32_t task : {0, 1}) ledger_.Record(TaskFence{task, 1, /*retired=*/1});
  ledger_.Record(TaskJoin{2, pb::HELD});
  EXPECT_EQ(ledger_.retired_tasks(), 3);
  EXPECT_EQ(ledger_.lowest_clock(0), Ledger::kNoTaskLeft);
}

}  // namespace
}  // namespace nightjar
