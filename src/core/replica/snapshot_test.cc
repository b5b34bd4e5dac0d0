// When a server writes snapshots, and how a joiner catches up from one.
#include <numeric>

#include "core/replica/testing.h"

namespace nightjar {
namespace {

TEST_F(ServerTest, EmptyReplicaCatchesUpBySnapshotAndTheLogStaysBounded) {
  Puppet& worker = Join(0);
  processes_[2]->Kill();
  Place(0, {0, 1});
  for (StepNumber step = 0; step < 200; ++step) Push(worker, {0, 1, step, step}, 1);
  EXPECT_LT(disks_[0].UsedBytes(), 5000);
  disks_[2].Restore({});
  Start(2);
  Place(0, {0, 1}, {2});
  ASSERT_EQ(master_.reports[0].caught_up_size(), 1);
  Place(2, {1, 2});
  EXPECT_EQ(Pull(Join(1), 0), 200);
}

TEST_F(ServerTest, JoinerGetsAFreshSnapshotInsteadOfALongLog) {
  Puppet& worker = Join(0);
  processes_[2]->Kill();
  Place(0, {0, 1});
  for (StepNumber step = 0; step < 6; ++step) Push(worker, {0, 1, step, step}, 1);
  ASSERT_FALSE(HasFile(0, "shard-0.snapshot"));
  disks_[2].Restore({});
  Start(2);
  Place(0, {0, 1}, {2});
  ASSERT_EQ(master_.reports[0].caught_up_size(), 1);
  EXPECT_TRUE(HasFile(2, "shard-0.snapshot"));
  EXPECT_FALSE(HasFile(1, "shard-0.snapshot"));
  Place(2, {1, 2});
  EXPECT_EQ(Pull(Join(1), 0), 6);
}

TEST_F(ServerTest, ReplicaKeepsFilesThatAreUnreadableForAWhile) {
  Puppet& worker = Join(0);
  for (StepNumber step = 0; step < 3; ++step) Push(worker, {0, 1, step, step}, 1);
  for (sim::Process* process : processes_) process->Kill();
  disks_[0].MakeUnreadable("shard-0.log-000000000001", 100);
  const sim::DiskImage before = disks_[0].Image();
  Start(0);
  world_.RunFor(5s);
  EXPECT_TRUE(master_.reports[0].unreadable());
  EXPECT_EQ(disks_[0].Image(), before);
  disks_[0].Heal();
  disks_[1].Restore({});
  Start(1);
  Place(0, {0}, {1});
  Place(0, {0, 1});
  EXPECT_EQ(Pull(Join(1), 0), 3);
}

TEST_F(ServerTest, FilesAreWholeAgainAfterThePrimaryFailedToReadThem) {
  Puppet& worker = Join(0);
  processes_[2]->Kill();
  Place(0, {0, 1});
  Push(worker, {0, 1, 0, 0}, 1);
  disks_[0].MakeUnreadable("shard-0.log-000000000001", disks_[0].UsedBytes() - 1);
  Start(2);
  Place(0, {0, 1}, {2});
  Settle();
  ASSERT_EQ(master_.reports[0].caught_up_size(), 1);
  Push(worker, {0, 1, 1, 1}, 1);
  const uint64_t last = master_.reports[0].last().index();
  processes_[0]->Kill();
  Start(0);
  EXPECT_EQ(master_.reports[0].last().index(), last);
}

class LargeShardTest : public ServerTest {
 protected:
  static constexpr uint32_t kRows = 8192;  // Of 8 KiB, in each shard.
  static constexpr uint32_t kWidth = 1024;
  static constexpr uint32_t kRowsInStep = 512;
  LargeShardTest() : ServerTest(3 * kRows, kWidth) {}

  static void SendLargeStep(Puppet& worker, StepNumber number) {
    const std::vector<int64_t> ones(kRowsInStep * kWidth, 1);
    Bytes step;
    step.Put(StepHeader{0, 1, number, number});
    step.Put(SectionHeader{number, kRowsInStep, 0, Encoding::kInt64});
    // From the last rows down, which the snapshot reaches last.
    std::array<uint32_t, kRowsInStep> rows{};
    std::iota(rows.begin(), rows.end(), kRows - kRowsInStep - number * kRowsInStep % kRows);
    step.Append(AsBytes<uint32_t>(rows));
    step.Append(AsBytes<int64_t>(ones));
    Send(worker, step, {});
  }
};

TEST_F(LargeShardTest, SnapshotOnASlowDiskKeepsFewOldRows) {
  constexpr StepNumber kSteps = 64;
  Puppet& worker = Join(0);
  processes_[1]->extra_work_delay = 200ms;
  uint64_t most = 0;
  for (StepNumber number = 0; number < kSteps; ++number) {
    SendLargeStep(worker, number);
    for (int turn = 0; turn < 1000 && Saved(worker) <= number; ++turn) {
      world_.RunFor(10ms);
      most = std::max(most, first_weights_[1]->UndoBytes());
    }
  }
  EXPECT_EQ(Saved(worker), kSteps);
  constexpr uint64_t kRowBytes = kWidth * sizeof(int64_t) + 2;
  EXPECT_GT(most, kRows / 4 * kRowBytes * 3 / 4);
  EXPECT_LE(most, (kRows / 4 + kRowsInStep) * kRowBytes);
}

TEST_F(LargeShardTest, SnapshotIsSpreadOutUnlessAJoinerWaitsForIt) {
  Puppet& worker = Join(0);
  processes_[2]->Kill();
  Place(0, {0, 1});
  disks_[2].Restore({});
  Start(2);
  const auto writing = [&](ServerId id) { return HasFile(id, "shard-0.snapshot-draft"); };
  for (StepNumber number = 0; !writing(0); ++number) {
    ASSERT_LT(number, 100);
    SendLargeStep(worker, number);
    world_.RunFor(200ms);
  }
  Settle();
  EXPECT_TRUE(writing(0));
  Place(0, {0, 1}, {2});
  EXPECT_FALSE(writing(0));
  EXPECT_TRUE(HasFile(2, "shard-0.snapshot"));
}

}  // namespace
}  // namespace nightjar
