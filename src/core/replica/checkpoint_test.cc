// When a server takes checkpoints, and how a joiner catches up from them.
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

TEST_F(ServerTest, ReplicaWithoutInitialWeightsIsSentASnapshot) {
  Push(Join(0), {0, 1, 0, 0}, 7);
  parent_is_gone_ = true;
  processes_[2]->Kill();
  Start(2);
  Place(0, {0, 1}, {2});
  ASSERT_EQ(master_.reports[0].caught_up_size(), 1);
  Place(2, {1, 2});
  EXPECT_EQ(Pull(Join(1), 0), 7);
}

TEST_F(ServerTest, EmptyJoinerNeverReadsTheParent) {
  Push(Join(0), {0, 1, 0, 0}, 7);
  has_parent_ = true;
  parent_reads_ = 0;
  processes_[2]->Kill();
  disks_[2].Restore({});
  Start(2);
  Place(0, {0, 1}, {2});
  ASSERT_EQ(master_.reports[0].caught_up_size(), 1);
  world_.RunFor(10s);
  EXPECT_EQ(parent_reads_, 0);
  Place(2, {1, 2});
  EXPECT_EQ(Pull(Join(1), 0), 7);
}

TEST_F(ServerTest, EmptySuccessorReadsTheParentIfNoPrimaryCalls) {
  has_parent_ = true;
  parent_reads_ = 0;
  for (sim::Process* process : processes_) process->Kill();
  disks_[2].Restore({});
  Start(2);
  EXPECT_EQ(master_.reports[2].state(), pb::ReplicaReport::LOADING);
  world_.RunFor(6s);
  EXPECT_EQ(parent_reads_, 1);
  EXPECT_EQ(master_.reports[2].state(), pb::ReplicaReport::IDLE);
}

TEST_F(ServerTest, ReplicaWithoutInitialWeightsKeepsItsLogIfNobodyCanSendASnapshot) {
  Push(Join(0), {0, 1, 0, 0}, 7);
  for (sim::Process* process : processes_) process->Kill();
  parent_is_gone_ = true;
  const sim::DiskImage before = disks_[0].Image();
  Start(0);
  Place(0, {0});
  EXPECT_EQ(master_.reports[0].state(), pb::ReplicaReport::FAILED);
  EXPECT_EQ(master_.reports[0].error(), "no parent");
  EXPECT_EQ(disks_[0].Image(), before);
}

TEST_F(ServerTest, SuccessorTellsHowFarItsPredecessorSyncedWhateverTheDiskHolds) {
  Puppet& worker = Join(0);
  const sim::DiskImage old = disks_[1].Image();
  Push(worker, {0, 1, 0, 0}, 7);
  const uint64_t committed = master_.reports[0].committed();
  for (int restart = 0; restart < 2; ++restart) {
    processes_[1]->Kill();
    disks_[1].Restore(old);
    Start(1);
    EXPECT_LT(master_.reports[1].last().index(), committed);
    EXPECT_EQ(master_.reports[1].predecessor().attempt(), 1);
    EXPECT_EQ(master_.reports[1].predecessor().position().index(), committed);
  }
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

template <uint32_t kShardRows>
class WideRowsTest : public ServerTest {
 protected:
  static constexpr uint32_t kRows = kShardRows;  // Of 8 KiB, in each shard.
  static constexpr uint32_t kWidth = 1024;
  static constexpr uint32_t kRowsInStep = 512;
  WideRowsTest() : ServerTest(3 * kRows, kWidth) {}

  // Steps go round the last `busy_rows` rows.
  static void SendLargeStep(Puppet& worker, StepNumber number, uint32_t busy_rows = kRows,
                            uint32_t count = kRowsInStep) {
    const std::vector<int64_t> ones(size_t{count} * kWidth, 1);
    Bytes step;
    step.Put(StepHeader{0, 1, number, number});
    step.Put(SectionHeader{number, count, 0, Encoding::kInt64});
    // From the last rows down, which the snapshot reaches last.
    std::vector<uint32_t> rows(count);
    std::iota(rows.begin(), rows.end(), kRows - count - number * count % busy_rows);
    step.Append(AsBytes<uint32_t>(rows));
    step.Append(AsBytes<int64_t>(ones));
    Send(worker, step, {});
  }
};

using LargeShardTest = WideRowsTest<8192>;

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
  EXPECT_LE(most, kRows / 4 * kRowBytes);
}

TEST_F(LargeShardTest, ABackupWhoseThreadIsBehindDuringASnapshotStillAcknowledges) {
  constexpr uint32_t kFewRows = 16;
  weights_have_threads_ = true;
  for (ServerId id = 0; id < 3; ++id) {
    processes_[id]->Kill();
    Start(id);
  }
  Place(0, {0, 1, 2});
  Puppet& worker = Join(0);
  StepNumber sent = 0;
  const auto step = [&] {
    SendLargeStep(worker, sent++, kRows, kFewRows);
    world_.RunFor(40ms);
  };
  while (first_weights_[1]->UndoBytes() == 0) step();
  weights_stand_still_[1] = true;
  // The queue has room for 10 of these beside the old rows, and 16 more may be put off.
  for (int i = 0; i < 20; ++i) step();
  world_.RunFor(200ms);
  EXPECT_EQ(Saved(worker), sent);

  for (int i = 0; i < 16; ++i) step();
  EXPECT_LT(Saved(worker), sent - 4);

  weights_stand_still_[1] = false;
  Place(1, {1, 2});
  Puppet& again = Join(0);
  const StepNumber held = again.last.welcome().steps();
  EXPECT_GE(held, Saved(worker));
  const uint32_t last_row = kRows - kFewRows - (held - 1) * kFewRows % kRows;
  const Section section{{.count = 1, .encoding = Encoding::kInt64},
                        AsBytes(std::span(&last_row, 1))};
  Bytes values;
  first_weights_[1]->Read({&section, 1}, values);
  EXPECT_EQ(AsSpan<int64_t>(values.view())[0], (held - 1) * kFewRows / kRows + 1);
}

TEST_F(LargeShardTest, SnapshotIsSpreadOutUnlessAJoinerWaitsForIt) {
  Puppet& worker = Join(0);
  processes_[2]->Kill();
  Place(0, {0, 1});
  disks_[2].Restore({});
  Start(2);
  const auto writing = [&](ServerId id) { return HasFile(id, "shard-0.snapshot-draft"); };
  for (StepNumber number = 0; number < 16 || !writing(0); ++number) {
    ASSERT_LT(number, 100);
    SendLargeStep(worker, number);
    world_.RunFor(number < 16 ? 5s : 200ms);  // The first 16 fill the shard.
  }
  Settle();
  EXPECT_TRUE(writing(0));
  Place(0, {0, 1}, {2});
  EXPECT_FALSE(writing(0));
  EXPECT_TRUE(HasFile(2, "shard-0.snapshot"));
}

TEST_F(LargeShardTest, ALonePrimaryOfALargeShardSendsNoLogBesideTheSnapshot) {
  constexpr size_t kShardBytes = size_t{kRows} * kWidth * sizeof(int64_t);
  const auto bytes_sent_to_empty_joiner = [&] {
    processes_[2]->Kill();
    disks_[2].Restore({});
    Start(2);
    size_t bytes = 0;
    processes_[2]->on_frame = [&](sim::Process&, FrameType, ByteView frame) {
      bytes += frame.size();
    };
    Place(0, {0}, {2});
    world_.RunFor(30s);
    processes_[2]->on_frame = nullptr;
    EXPECT_EQ(master_.reports[0].caught_up_size(), 1);
    return bytes;
  };
  Puppet& worker = Join(0);
  const auto is_writing = [&] { return HasFile(0, "shard-0.snapshot-draft"); };
  StepNumber steps = 0;
  for (; steps < 16 || !is_writing(); ++steps) {
    ASSERT_LT(steps, 100);
    SendLargeStep(worker, steps);
    world_.RunFor(steps < 16 ? 5s : 200ms);
  }
  world_.RunFor(30s);
  for (int more = 0; more < 5; ++more) {  // A third of the shard.
    SendLargeStep(worker, steps++);
    Settle();
  }
  processes_[1]->Kill();
  EXPECT_GT(bytes_sent_to_empty_joiner(), kShardBytes * 5 / 4);
  large_snapshot_bytes_ = kShardBytes / 2;
  processes_[0]->Kill();
  Start(0);
  EXPECT_LT(bytes_sent_to_empty_joiner(), kShardBytes * 9 / 8);  // One step is still in its log.
}

TEST_F(LargeShardTest, ALonePrimarySendsANewSnapshotWhileItWritesIt) {
  Puppet& worker = Join(0);
  const auto writing = [&](ServerId id) { return HasFile(id, "shard-0.snapshot-draft"); };
  StepNumber steps = 0;
  for (; steps < 16 || !writing(0); ++steps) {
    ASSERT_LT(steps, 100);
    SendLargeStep(worker, steps);
    world_.RunFor(steps < 16 ? 5s : 200ms);
  }
  processes_[0]->extra_work_delay = 400ms;
  for (const ServerId id : {1, 2}) processes_[id]->Kill();
  disks_[2].Restore({});
  Start(2);
  size_t bytes = 0;
  processes_[2]->on_frame = [&](sim::Process&, FrameType, ByteView frame) {
    bytes += frame.size();
  };
  Place(0, {0}, {2});
  Settle();
  EXPECT_TRUE(writing(0) && writing(2));
  world_.RunFor(30s);
  processes_[2]->on_frame = nullptr;
  ASSERT_EQ(master_.reports[0].caught_up_size(), 1);
  EXPECT_TRUE(disks_[2].Image()["shard-0.snapshot"] == disks_[0].Image()["shard-0.snapshot"]);
  // The old snapshot and its log would be half as much again.
  EXPECT_LT(bytes, size_t{kRows} * kWidth * sizeof(int64_t) * 9 / 8);
}

// A backup has just begun a snapshot of the full shard.
class CrawlingSnapshotTest : public LargeShardTest {
 protected:
  static constexpr uint32_t kFewRows = 128;

  CrawlingSnapshotTest() {
    while (sent_ <= kRows / kFewRows || (!IsWriting() && sent_ < 400)) {
      SendLargeStep(worker_, sent_++, kRows, kFewRows);
      world_.RunFor(sent_ == kRows / kFewRows ? 5s : 50ms);  // The filling's snapshots end first.
    }
  }

  bool IsWriting() { return HasFile(1, "shard-0.snapshot-draft"); }

  Puppet& worker_ = Join(0);
  StepNumber sent_ = 0;
};

TEST_F(CrawlingSnapshotTest, DiskHoldsUnderThreeShardsAndStepsGoOn) {
  processes_[1]->extra_work_delay = 3s;
  size_t peak = 0;
  for (Time saved_at = world_.now(); IsWriting();) {
    const StepNumber saved = Saved(worker_);
    while (sent_ < saved + 8) SendLargeStep(worker_, sent_++, kRows, kFewRows);
    world_.RunFor(100ms);
    if (Saved(worker_) > saved) saved_at = world_.now();
    ASSERT_LT(world_.now() - saved_at, 15s);
    peak = std::max(peak, disks_[1].UsedBytes());
  }
  constexpr size_t kShardBytes = size_t{kRows} * kWidth * sizeof(int64_t);
  EXPECT_GT(peak, 5 * kShardBytes / 2);
  EXPECT_LT(peak, 3 * kShardBytes);
}

TEST_F(CrawlingSnapshotTest, DiskHoldsUnderThreeShardsAfterARestart) {
  constexpr size_t kShardBytes = size_t{kRows} * kWidth * sizeof(int64_t);
  size_t peak = 0;
  const auto crawl_until = [&](size_t bytes) {
    processes_[1]->extra_work_delay = 3s;
    for (const Time end = world_.now() + 150s; peak < bytes && world_.now() < end;) {
      while (sent_ < Saved(worker_) + 2) SendLargeStep(worker_, sent_++, kRows, kFewRows);
      world_.RunFor(1s);
      peak = std::max(peak, disks_[1].UsedBytes());
    }
  };
  crawl_until(5 * kShardBytes / 2);
  ASSERT_TRUE(IsWriting());
  processes_[1]->Kill();
  Start(1);
  processes_[1]->extra_work_delay = 3s;
  Place(0, {0, 2}, {1});
  crawl_until(3 * kShardBytes);
  EXPECT_LT(peak, 3 * kShardBytes);
}

TEST_F(CrawlingSnapshotTest, ALogThatWaitsLongIsReportedAsASlowDisk) {
  processes_[1]->extra_work_delay = 700ms;  // No single write counts as slow.
  while (IsWriting()) {
    while (sent_ < Saved(worker_) + 2) SendLargeStep(worker_, sent_++);
    world_.RunFor(100ms);
  }
  EXPECT_THAT(master_.since_slow_write_ms, testing::ElementsAre(testing::Key(1)));
}

class FullShardTest : public WideRowsTest<2048> {
 protected:
  static constexpr size_t kShardBytes = size_t{kRows} * kWidth * sizeof(int64_t);
  static constexpr uint32_t kFewRows = 32;
  static constexpr size_t kStepsInShard = kRows / kFewRows;

  FullShardTest() { Train(kStepsInShard, kRows); }

  void Train(size_t steps, uint32_t busy_rows) {
    for (const StepNumber end = next_step_ + steps; next_step_ < end; ++next_step_) {
      SendLargeStep(worker_, next_step_, busy_rows, kFewRows);
      ++pushes_[next_step_ * kFewRows % busy_rows / kFewRows];
      for (int turn = 0; Saved(worker_) <= next_step_; ++turn) {
        ASSERT_LT(turn, 10'000);
        world_.RunFor(1ms);
        for (auto& disk : disks_) peak_disk_ = std::max(peak_disk_, disk.UsedBytes());
      }
    }
  }

  void LoseBackup() {
    processes_[2]->Kill();
    disks_[2].LosePower();
    Place(0, {0, 1});
  }

  // Returns how many bytes it was sent.
  size_t BringBackupBack() {
    Start(2);
    size_t bytes = 0;
    processes_[2]->on_frame = [&](sim::Process&, FrameType type, ByteView payload) {
      bytes += payload.size();
      if (type != FrameType::kControl) return;
      const pb::Replication message = ParseControl(payload)->replication();
      if (message.has_snapshot()) on_piece_(message.snapshot());
    };
    Place(0, {0, 1}, {2});
    Settle();
    processes_[2]->on_frame = nullptr;
    return bytes;
  }

  void ExpectBackupHoldsEveryPush() {
    ASSERT_EQ(master_.reports[0].caught_up_size(), 1);
    Place(2, {1, 2});
    Bytes read;
    read.Put(ReadHeader{1});
    read.Put(SectionHeader{0, kStepsInShard, 0, Encoding::kInt64});
    std::vector<int64_t> expected;
    for (uint32_t group = 0; group < kStepsInShard; ++group) {
      const uint32_t row = kRows - 1 - group * kFewRows;
      read.Append(AsBytes<uint32_t>({&row, 1}));
      expected.insert(expected.end(), kWidth, pushes_[group]);
    }
    Puppet& reader = Join(1);
    Request(reader, {}, read);
    ASSERT_FALSE(reader.replies.empty());
    EXPECT_TRUE(reader.replies.back().values == AsBytes<int64_t>(expected));
  }

  Puppet& worker_ = Join(0);
  StepNumber next_step_ = 0;
  std::array<int64_t, kStepsInShard> pushes_{};  // To each kFewRows rows, from the last down.
  size_t peak_disk_ = 0;
  std::function<void(const pb::SnapshotPiece&)> on_piece_ = [](const pb::SnapshotPiece& piece) {
    EXPECT_TRUE(piece.only_deltas());
  };
};

TEST_F(FullShardTest, DiskHoldsUnderThreeShardsWhateverChanges) {
  for (const uint32_t busy_rows : {kRows, kRows / 8, kRows}) Train(2 * kStepsInShard, busy_rows);
  LoseBackup();
  for (const uint32_t busy_rows : {kRows / 8, kRows}) Train(2 * kStepsInShard, busy_rows);
  EXPECT_GT(peak_disk_, 5 * kShardBytes / 2);
  EXPECT_LT(peak_disk_, 3 * kShardBytes);
}

TEST_F(FullShardTest, DiskHoldsUnderThreeShardsWhileAJoinerFallsBehind) {
  LoseBackup();
  disks_[2].Restore({});
  Start(2);
  processes_[2]->SlowLinks(220'000);
  Place(0, {0, 1}, {2});
  for (int second = 0; second < 100; ++second) {
    if (Saved(worker_) == next_step_) SendLargeStep(worker_, next_step_++, kRows, kRows / 4);
    world_.RunFor(1s);
    peak_disk_ = std::max(peak_disk_, disks_[0].UsedBytes());
  }
  EXPECT_LT(peak_disk_, 3 * kShardBytes);
  processes_[2]->HealLinks();
  EXPECT_TRUE(world_.RunUntil([&] { return master_.reports[0].caught_up_size() == 1; }, 30s));
}

// Only the link is quicker than in the case above.
TEST_F(FullShardTest, DiskHoldsUnderThreeShardsWhileAQuickerJoinerFallsBehind) {
  LoseBackup();
  disks_[2].Restore({});
  Start(2);
  processes_[2]->SlowLinks(600'000);
  Place(0, {0, 1}, {2});
  for (int second = 0; second < 100; ++second) {
    if (Saved(worker_) == next_step_) SendLargeStep(worker_, next_step_++, kRows, kRows / 4);
    world_.RunFor(1s);
    peak_disk_ = std::max(peak_disk_, disks_[0].UsedBytes());
  }
  EXPECT_LT(peak_disk_, 3 * kShardBytes);
}

TEST_F(FullShardTest, DiskHoldsUnderThreeShardsWhileAJoinerLoads) {
  LoseBackup();
  Start(2);
  processes_[2]->Pause();  // Like one that loads its disk, it does not say what it has.
  Place(0, {0, 1}, {2});
  Train(2 * kStepsInShard, kRows);
  EXPECT_LT(peak_disk_, 3 * kShardBytes);
}

TEST_F(FullShardTest, DiskHoldsUnderThreeShardsWhileACheckpointHangs) {
  world_.RunFor(5s);  // Any snapshot that has begun ends.
  while (!HasFile(1, "shard-0.snapshot-draft")) Train(1, kRows);
  world_.RunFor(50ms);
  processes_[1]->hangs = 1;  // No step is under way, so this strikes the snapshot's next piece.
  Settle();
  ASSERT_EQ(processes_[1]->hangs, 0);
  const StepNumber before = next_step_;
  for (size_t i = 0; i < 3 * kStepsInShard; ++i) {
    if (Saved(worker_) == next_step_) SendLargeStep(worker_, next_step_++, kRows, kFewRows);
    world_.RunFor(3s);
  }
  EXPECT_GT(Saved(worker_), before);
  EXPECT_LT(disks_[1].UsedBytes(), 3 * kShardBytes);
}

// The master gives a slow disk 30 s, and a hung one far less.
TEST_F(FullShardTest, QuickWritesBesideAHungOneDoNotMakeItsDiskSeemSlow) {
  world_.RunFor(5s);  // Any snapshot that has begun ends.
  while (!HasFile(1, "shard-0.snapshot-draft")) Train(1, kRows);
  world_.RunFor(50ms);
  processes_[1]->hangs = 1;
  world_.RunFor(5s);
  SendLargeStep(worker_, next_step_++, kRows, kFewRows);
  world_.RunFor(1s);
  ASSERT_EQ(Saved(worker_), next_step_);
  EXPECT_GT(master_.disk_wait_ms[1], 4000);
  EXPECT_FALSE(master_.since_slow_write_ms.contains(1));
}

TEST_F(FullShardTest, AReadForAJoinerThatHangsIsReported) {
  LoseBackup();
  disks_[2].Restore({});
  world_.RunFor(5s);  // Any snapshot that has begun ends.
  on_piece_ = [this](const pb::SnapshotPiece& piece) {
    if (piece.offset() == 0) processes_[0]->hangs = 1;
  };
  processes_[0]->extra_work_delay = 50ms;
  BringBackupBack();
  world_.RunFor(5s);
  EXPECT_FALSE(HasFile(0, "shard-0.snapshot-draft"));
  EXPECT_GT(master_.disk_wait_ms[0], 4000);
}

TEST_F(FullShardTest, WhileFewRowsChangeSnapshotsAreRare) {
  world_.RunFor(5s);  // Any snapshot that has begun ends.
  std::string snapshot = disks_[1].Image()["shard-0.snapshot"];
  int snapshots = 0;
  for (int checkpoint = 0; checkpoint < 8; ++checkpoint) {
    Train(kStepsInShard / 2, kFewRows);
    const std::string before = std::exchange(snapshot, disks_[1].Image()["shard-0.snapshot"]);
    snapshots += before != snapshot ? 1 : 0;
  }
  EXPECT_LE(snapshots, 1);  // It takes 16 of these deltas to fill their room.
  EXPECT_LT(disks_[1].UsedBytes(), 7 * kShardBytes / 4);
}

TEST_F(FullShardTest, AShortAbsenceCostsOnlyItsLogWheneverSnapshotsEnd) {
  for (int round = 0; round < 8; ++round) {
    LoseBackup();
    Train(kStepsInShard / 8, kRows);
    world_.RunFor(5s);  // Any snapshot that has begun ends.
    EXPECT_LT(BringBackupBack(), kShardBytes / 7);
  }
  ExpectBackupHoldsEveryPush();
}

TEST_F(FullShardTest, ALongAbsenceCostsOnlyTheRowsThatChanged) {
  LoseBackup();
  Train(2 * kStepsInShard, kRows / 16);
  EXPECT_LT(BringBackupBack(), kShardBytes / 8);
  LoseBackup();
  EXPECT_LT(BringBackupBack(), 10'000);  // Its disk has kept the delta.
  ExpectBackupHoldsEveryPush();
}

TEST_F(FullShardTest, HalfADeltaLeavesTheReplicaAsItWas) {
  const uint64_t last = master_.reports[2].last().index();
  LoseBackup();
  Train(2 * kStepsInShard, kRows / 16);
  const auto expect_delta = std::exchange(on_piece_, [this](const pb::SnapshotPiece& piece) {
    if (piece.offset() == 0) disks_[2].CrashBefore(4, [this] { processes_[2]->Kill(); });
  });
  BringBackupBack();
  ASSERT_FALSE(processes_[2]->alive());
  LoseBackup();
  Start(2);
  EXPECT_GE(master_.reports[2].last().index(), last);
  LoseBackup();
  on_piece_ = expect_delta;
  EXPECT_GT(BringBackupBack(), kShardBytes / 16);
  ExpectBackupHoldsEveryPush();
}

TEST_F(FullShardTest, ADamagedDeltaCostsOnlyWhatFollowsTheCheckpointBeforeIt) {
  LoseBackup();
  Train(kStepsInShard, kRows / 16);
  BringBackupBack();
  LoseBackup();
  sim::DiskImage image = disks_[2].Image();
  auto& [name, newest_delta] = *std::prev(image.lower_bound("shard-0.e"));
  ASSERT_THAT(name, testing::StartsWith("shard-0.delta-"));
  newest_delta[newest_delta.size() * 3 / 4] ^= 1;
  disks_[2].Restore(image);
  const size_t bytes = BringBackupBack();
  EXPECT_GT(bytes, kShardBytes / 16);
  EXPECT_LT(bytes, kShardBytes / 8);
  ExpectBackupHoldsEveryPush();
}

}  // namespace
}  // namespace nightjar
