// Steps, reads, fences and commits, across failovers and failing disks.
#include "core/replica/testing.h"

namespace nightjar {
namespace {

TEST_F(ServerTest, RepeatedStepIsAcknowledgedButAppliedOnce) {
  Puppet& worker = Join(0);
  Push(worker, {0, 1, 0}, 5);
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(worker.replies.size(), 2);
  EXPECT_EQ(Saved(worker), 1);
  EXPECT_EQ(Pull(worker, 0), 5);
}

// The master would take its empty report for that of a lost disk.
TEST_F(ServerTest, AReplicaIsLoadingEvenOnceAPrimaryHasReachedIt) {
  Push(Join(0), {0, 1, 0}, 5);
  processes_[2]->Kill();
  const Duration usual = std::exchange(world_.options().work_delay, 1h);
  Start(2);
  world_.options().work_delay = usual;
  Place(0, {0, 1}, {2});
  Settle();
  EXPECT_EQ(master_.reports[2].state(), pb::ReplicaReport::LOADING);
}

TEST_F(ServerTest, AJoinerIsNotIdleWhileItsPrimaryReadsTheLogBack) {
  Puppet& worker = Join(0);
  processes_[2]->Kill();
  Place(0, {0, 1});
  Push(worker, {0, 1, 0}, 5);
  Start(2);
  processes_[0]->extra_work_delay = 10s;
  Place(0, {0, 1}, {2});
  world_.RunFor(5s);
  ASSERT_EQ(master_.reports[0].catch_up_size(), 1);
  EXPECT_LT(master_.reports[0].catch_up(0).idle_ms(), 1000);
}

TEST_F(ServerTest, ATaskBelowTheMeanIsNamedBeforeAnyReadWaitsForIt) {
  Puppet& worker = Join(0);
  EXPECT_THAT(master_.silent_tasks[0], testing::IsEmpty());
  for (StepNumber number = 0; number < 4; ++number) Push(worker, {0, 1, number}, 5);
  EXPECT_EQ(worker.replies.back().header.mean_steps, 2);
  EXPECT_THAT(master_.silent_tasks[0], testing::ElementsAre(1));

  Fence(1, 1, /*retired=*/true);
  Push(worker, {0, 1, 4}, 5);
  EXPECT_EQ(worker.replies.back().header.mean_steps, 5);
  EXPECT_THAT(master_.silent_tasks[0], testing::IsEmpty());
}

// Its task pushes to one weight under AdaGrad.
class WindowTest : public ServerTest {
 protected:
  static Bytes StepWithGradient(StepNumber number, uint32_t rows, float gradient) {
    Bytes step;
    step.Put(StepHeader{0, 1, number, 0, {.rows = rows}});
    step.Put(SectionHeader{number, 1, 1, Encoding::kBfloat16});
    step.Put(uint64_t{0});
    step.Put(uint64_t{ToBfloat16(gradient)});
    return step;
  }

  std::optional<float> ReadTrainedWeight(Puppet& worker) {
    Bytes read;
    read.Put(ReadHeader{1});
    read.Put(SectionHeader{0, 1, 1, Encoding::kFloat32});
    read.Put(uint64_t{0});
    Request(worker, {}, read);
    return ByteReader(worker.replies.back().values).Take<float>();
  }
};

TEST_F(WindowTest, MergedPushesCountOnceAndInTheirWindowsAcrossFailovers) {
  const std::unique_ptr<Weights> unmerged = *Weights::Create(job_, 0);
  for (ServerId primary = 0; primary < 3; ++primary) {
    Place(primary, {0, 1, 2});
    Puppet& worker = Join(0);
    for (StepNumber number = 7 * primary; number < 7 * primary + 7; ++number) {
      const auto gradient = static_cast<float>(number);
      TestStep(job_).Add<float>(1, {0}, {gradient}).ApplyTo(*unmerged, 1);
      const Bytes step = StepWithGradient(number, /*rows=*/1, gradient);
      for (int repeat = 0; repeat < 2; ++repeat) Send(worker, step, {});
    }
    Settle();
    EXPECT_EQ(ReadTrainedWeight(worker), ReadRows<float>(job_, *unmerged, 1, {0})[0]);
  }
}

TEST_F(WindowTest, InLockstepShortStepsFillAWindowAsWholeOnesDo) {
  job_.set_window_is_a_clock(true);
  job_.set_step_rows(2);
  for (ServerId id = 0; id < 3; ++id) {  // A server reads the job when it starts.
    processes_[id]->Kill();
    Start(id);
  }
  const std::unique_ptr<Weights> of_whole_steps = *Weights::Create(job_, 0);
  for (ServerId primary = 0; primary < 3; ++primary) {
    Place(primary, {0, 1, 2});
    Puppet& worker = Join(0);
    for (StepNumber number = 7 * primary; number < 7 * primary + 7; ++number) {
      const auto gradient = static_cast<float>(number);
      TestStep(job_).Add<float>(1, {0}, {gradient}).ApplyTo(*of_whole_steps, 2);
      Send(worker, StepWithGradient(number, /*rows=*/number % 2, gradient), {});
    }
    Settle();
    EXPECT_EQ(ReadTrainedWeight(worker), ReadRows<float>(job_, *of_whole_steps, 1, {0})[0]);
  }
}

TEST_F(ServerTest, RepeatedStepOverOtherRowsIsRefused) {
  Puppet& worker = Join(0);
  Push(worker, {0, 1, 0}, 5);
  Push(worker, {0, 1, 0, 0, {.cursor = {.end = {0, 9}}}}, 5);
  EXPECT_EQ(RefusalOf(worker), pb::Refusal::DIFFERENT_STEP);
}

TEST_F(ServerTest, StepMustBeginWhereTheLastEnded) {
  Push(Join(0), {0, 1, 0, 0, {.cursor = {{0, 0}, {0, 10}}}}, 1);
  for (const Cursor& cursor :
       {Cursor{{0, 9}, {0, 20}}, Cursor{{0, 11}, {0, 20}}, Cursor{{0, 10}, {0, 9}}}) {
    Puppet& worker = Join(0);
    Push(worker, {0, 1, 1, 1, {.cursor = cursor}}, 1);
    EXPECT_EQ(RefusalOf(worker), pb::Refusal::INVALID);
  }
  Push(Join(0), {0, 1, 1, 1, {.cursor = {{0, 10}, {1, 0}}}}, 1);
  EXPECT_EQ(Pull(Join(1), 0), 2);
}

TEST_F(ServerTest, GapAndForeignKeyAreRefused) {
  Puppet& first = Join(0);
  Push(first, {0, 1, 1}, 5);
  EXPECT_EQ(RefusalOf(first), pb::Refusal::GAP);
  Puppet& second = Join(1);
  Push(second, {1, 1, 0}, 5, /*row=*/2);
  EXPECT_EQ(RefusalOf(second), pb::Refusal::INVALID);
  EXPECT_EQ(Pull(Join(0), 0), 0);
}

TEST_F(ServerTest, FencedAttemptIsRefusedAndItsSuccessorResumes) {
  Puppet& zombie = Join(0);
  Push(zombie, {0, 1, 0}, 5);
  Fence(0, 2);
  Push(zombie, {0, 1, 1}, 7);
  EXPECT_EQ(RefusalOf(zombie), pb::Refusal::SUPERSEDED);
  EXPECT_EQ(RefusalOf(Join(0, 1)), pb::Refusal::SUPERSEDED);
  Puppet& successor = Join(0, 2);
  EXPECT_EQ(successor.last.welcome().steps(), 1);
  EXPECT_EQ(Pull(successor, 0), 5);
}

TEST_F(ServerTest, ReadWaitsForTheSlowestTaskOrItsRetirement) {
  Puppet& fast = Join(0);
  Push(fast, {0, 1, 0}, 5);
  EXPECT_EQ(Pull(fast, 1), std::nullopt);
  EXPECT_THAT(master_.reports[0].holding_tasks(), testing::ElementsAre(1));
  Push(Join(1), {1, 1, 0}, 7);
  EXPECT_EQ(LastValue(fast), 12);
  Push(fast, {0, 1, 1}, 1);
  EXPECT_EQ(Pull(fast, 2), std::nullopt);
  Fence(1, 1, /*retired=*/true);
  EXPECT_EQ(LastValue(fast), 13);
}

TEST_F(ServerTest, NothingIsAcknowledgedOrReadUntilEveryInSyncReplicaHasIt) {
  Puppet& worker = Join(0);
  processes_[2]->Pause();
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(Saved(worker), 0);
  EXPECT_EQ(Pull(worker, 0), 0);
  EXPECT_EQ(master_.reports[0].lagging(0).server(), 2);
  Place(0, {0, 1});
  EXPECT_EQ(Saved(worker), 1);
}

TEST_F(ServerTest, AHelloGetsHeartbeatsOnlyWhileSlowCommitsGoOn) {
  Puppet& first = Join(0);
  processes_[1]->extra_work_delay = 18s;
  Fence(0, 1);
  Puppet& second = Join(1);
  processes_[1]->extra_work_delay = 100s;
  world_.RunFor(10s);
  EXPECT_TRUE(second.replies.empty());
  world_.RunFor(40s);
  EXPECT_FALSE(second.replies.empty());
  second.replies.clear();
  world_.RunFor(20s);
  EXPECT_TRUE(second.replies.empty());
  EXPECT_FALSE(second.last.has_welcome());
  EXPECT_TRUE(first.replies.empty());
}

TEST_F(ServerTest, OneReplicaAloneCommitsNothing) {
  Puppet& worker = Join(0);
  Place(0, {0});
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(Saved(worker), 0);
}

TEST_F(ServerTest, DeposedPrimaryCommitsNothingAndDropsItsTailOnRejoining) {
  Puppet& stale = Join(0);
  Push(stale, {0, 1, 0}, 5);
  Place(1, {1, 2});
  Push(stale, {0, 1, 1}, 1000);
  EXPECT_EQ(Saved(stale), 1);
  Push(Join(0), {0, 1, 1}, 7);
  Place(1, {1, 2}, {0});
  ASSERT_EQ(master_.reports[1].caught_up_size(), 1);
  Place(0, {0, 1, 2});
  EXPECT_EQ(Pull(Join(1), 0), 12);
}

TEST_F(ServerTest, OnlyTheFirstHelloAfterACommittedFenceNeedsNoCommit) {
  Push(Join(0), {0, 1, 0}, 5);
  Fence(0, 2);
  processes_[1]->work_stalls = true;
  Puppet& successor = Join(0, 2);
  EXPECT_EQ(successor.last.welcome().steps(), 1);
  Push(successor, {0, 2, 1}, 7);
  const Puppet& again = Join(0, 2);
  EXPECT_FALSE(again.last.has_welcome());
  Fence(0, 3);
  const Puppet& early = Join(0, 3);
  EXPECT_FALSE(early.last.has_welcome());
  processes_[1]->work_stalls = false;
  Settle();
  EXPECT_EQ(early.last.welcome().steps(), 2);
}

TEST_F(ServerTest, ASuccessorTakesOverTheSyncNoteOnceItFollowsAPrimary) {
  Push(Join(0), {0, 1, 0}, 5);
  const SyncNote& note = sync_notes_[{2, 0}];
  const pb::LastSync before = note.Read();
  processes_[2]->Kill();
  Start(2);
  EXPECT_EQ(note.Read().attempt(), 1);
  Place(0, {0, 1}, {2});
  EXPECT_EQ(note.Read().attempt(), 2);
  EXPECT_EQ(note.Read().position().index(), before.position().index());
}

TEST_F(ServerTest, ReportsWhichDiskCommitsWaitFor) {
  Puppet& worker = Join(0);
  processes_[1]->extra_work_delay = 3s;
  Push(worker, {0, 1, 0}, 5);
  world_.RunFor(4s);
  EXPECT_THAT(
      master_.reports[0].waited_us(),
      testing::ElementsAre(testing::Lt(100'000), testing::Gt(2'900'000), testing::Lt(100'000)));
}

TEST_F(ServerTest, AcknowledgedStepSurvivesPowerLossEverywhere) {
  Push(Join(0), {0, 1, 0}, 5);
  for (ServerId id = 0; id < 3; ++id) {
    processes_[id]->PowerOff();
    disks_[id].LosePower();
  }
  for (ServerId id = 0; id < 3; ++id) Start(id);
  Place(2, {2}, {0, 1});
  Place(2, {0, 1, 2});
  EXPECT_EQ(Pull(Join(1), 0), 5);
}

// Server 1 has missed the last entry when it comes to lead alone, as from a disk that was rolled
// back.
class OldPrimaryTest : public ServerTest {
 protected:
  void LeadWithout(const std::function<void()>& write_last_entry) {
    Place(0, {0, 2});
    processes_[1]->Kill();
    write_last_entry();
    Start(1);
    Place(1, {1}, {0});
  }
};

TEST_F(OldPrimaryTest, AReplicaKeepsUpdatesThatItsPrimaryLacks) {
  Puppet& worker = Join(0);
  LeadWithout([&] { Push(worker, {0, 1, 0}, 5); });
  EXPECT_EQ(master_.reports[0].state(), pb::ReplicaReport::FAILED);
}

TEST_F(OldPrimaryTest, OnceEveryTaskHasRetiredItCanLackNone) {
  Push(Join(0), {0, 1, 0}, 5);
  for (const TaskIndex task : {0, 1}) Fence(task, 1, /*retired=*/true);
  LeadWithout([&] { Fence(0, 2, /*retired=*/true); });
  ASSERT_EQ(master_.reports[1].caught_up_size(), 1);
  Place(0, {0, 1});
  EXPECT_EQ(Pull(Join(1), 0), 5);
}

TEST_F(ServerTest, FailedSyncTakesTheReplicaOutOfService) {
  Puppet& worker = Join(0);
  disks_[1].FailNextSync();
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(Saved(worker), 0);
  EXPECT_EQ(master_.reports[1].state(), pb::ReplicaReport::FAILED);
}

TEST_F(ServerTest, MalformedFrameClosesOnlyItsConnection) {
  Puppet& good = Join(0);
  Puppet& bad = Join(1);
  Request(bad, Bytes("not a step......"), {});
  EXPECT_TRUE(bad.closed);
  Push(good, {0, 1, 0}, 5);
  EXPECT_EQ(Saved(good), 1);
}

}  // namespace
}  // namespace nightjar
