// A peer that cannot keep up costs time, and only a bounded amount of memory and disk.
#include <numeric>

#include "core/replica/testing.h"

namespace nightjar {
namespace {

// A shard of 4 MiB, and a worker, a link or a backup that cannot keep up with the others.
class OverloadTest : public ServerTest {
 protected:
  static constexpr uint32_t kRows = 512;
  static constexpr uint32_t kWidth = 1024;
  static constexpr uint64_t kShardBytes = sizeof(int64_t) * kRows * kWidth;
  OverloadTest() : ServerTest(uint64_t{3} * kRows, kWidth) {}

  static void PutRows(Bytes& out, TaskClock clock, uint32_t first, uint32_t count) {
    out.Put(SectionHeader{clock, count, 0, Encoding::kInt64});
    std::vector<uint32_t> rows(count);
    std::iota(rows.begin(), rows.end(), first);
    out.Append(AsBytes<uint32_t>(rows));
  }

  void SendStep(Puppet& worker, uint32_t rows, const Bytes& read = {}) {
    Bytes step;
    step.Put(StepHeader{0, 1, sent_, Saved(worker)});
    PutRows(step, sent_, sent_ * rows % kRows, rows);
    step.Append(AsBytes<int64_t>(std::vector<int64_t>(size_t{rows} * kWidth, 1)));
    Send(worker, step, read);
    ++sent_;
  }

  // Offers 2.5 MiB of steps a second, until `done`. False if that takes longer than `limit`.
  bool Train(Puppet& worker, Duration limit, const std::function<bool()>& done) {
    for (const Time end = world_.now() + limit; world_.now() < end; world_.RunFor(50ms)) {
      if (done()) return true;
      if (sent_ < Saved(worker) + 4) SendStep(worker, 16);
    }
    return false;
  }

  void AddJoinerBehindSlowLink(Puppet& worker, uint64_t bytes_per_second = 1 << 20) {
    processes_[2]->Kill();
    Place(0, {0, 1});
    Train(worker, 4s, [] { return false; });
    disks_[2].Restore({});
    Start(2);
    processes_[2]->SlowLinks(bytes_per_second);
    Place(0, {0, 1}, {2});
  }

  void AskForEverything(Puppet& worker) {
    Bytes read;
    read.Put(ReadHeader{world_.NewId()});
    PutRows(read, 0, 0, kRows);
    Send(worker, {}, read);
  }

  StepNumber sent_ = 0;
};

// A primary has lost both backups, and two empty servers join. Shard 0 prefers server 1.
class LonePrimaryTest : public OverloadTest {
 protected:
  void AddJoiners(uint64_t first_bytes_per_second, uint64_t second_bytes_per_second,
                  size_t window_bytes = 256 << 10) {
    Train(Join(0), 4s, [] { return false; });
    window_bytes_ = window_bytes;
    for (const ServerId id : {0, 1, 2}) {
      processes_[id]->Kill();
      if (id > 0) disks_[id].Restore({});
      Start(id);
    }
    processes_[1]->SlowLinks(first_bytes_per_second);
    processes_[2]->SlowLinks(second_bytes_per_second);
    Place(0, {0}, {1, 2});
  }
  bool CaughtUp(int joiners, Duration limit) {
    world_.RunUntil([&] { return master_.reports[0].caught_up_size() == joiners; }, limit);
    return master_.reports[0].caught_up_size() == joiners;
  }
};

TEST_F(LonePrimaryTest, ItFeedsOneJoinerFirst) {
  AddJoiners(2 << 20, 2 << 20);
  ASSERT_TRUE(CaughtUp(1, 6s));
  const pb::ReplicaReport& report = master_.reports[0];
  EXPECT_LT(report.catch_up(1).bytes_done(), report.catch_up(0).bytes_done() * 2 / 3);
  EXPECT_TRUE(CaughtUp(2, 6s));
}

TEST_F(LonePrimaryTest, ItFeedsOneJoinerFirstEvenIfAWindowWouldHoldTheShard) {
  AddJoiners(400 << 10, 400 << 10, ServerLimits().unacknowledged_bytes);
  ASSERT_TRUE(CaughtUp(1, 30s));
  const pb::ReplicaReport& report = master_.reports[0];
  EXPECT_LT(report.catch_up(1).bytes_done(), report.catch_up(0).bytes_done() * 2 / 3);
  EXPECT_TRUE(CaughtUp(2, 30s));
}

TEST_F(LonePrimaryTest, ASlowJoinerHoldsNobody) {
  AddJoiners(500 << 10, 2 << 20);
  ASSERT_TRUE(CaughtUp(1, 6s));
  EXPECT_EQ(master_.reports[0].caught_up(0).server(), 2);
}

TEST_F(LonePrimaryTest, AJoinerThatPausesHoldsNobody) {
  AddJoiners(2 << 20, 2 << 20);
  ASSERT_FALSE(CaughtUp(1, 100ms));
  processes_[1]->Pause();
  ASSERT_TRUE(CaughtUp(1, 6s));
  EXPECT_EQ(master_.reports[0].caught_up(0).server(), 2);
}

TEST_F(OverloadTest, JoinerSlowerThanTheLogCatchesUpWhileTrainingGoesOn) {
  Puppet& worker = Join(0);
  AddJoinerBehindSlowLink(worker);
  const pb::ReplicaReport& report = master_.reports[0];
  ASSERT_TRUE(Train(worker, 5s, [&] { return report.catch_up(0).slows_training(); }));
  EXPECT_GT(report.catch_up(0).bytes_left(), 0);
  const StepNumber before = Saved(worker);
  ASSERT_TRUE(Train(worker, 30s, [&] { return report.caught_up_size() == 1; }));
  EXPECT_GT(Saved(worker), before + 10);
  // It was sent one snapshot, and what the log grew by meanwhile.
  EXPECT_LT(report.catch_up(0).bytes_done(), 6 * kShardBytes);
}

// Until then a neighbour leads two shards, so a long catch-up costs more than a deep pause.
TEST_F(OverloadTest, MostOfASlowJoinersEffortGoesToItsBacklog) {
  Puppet& worker = Join(0);
  AddJoinerBehindSlowLink(worker);
  const pb::ReplicaReport& report = master_.reports[0];
  ASSERT_TRUE(Train(worker, 5s, [&] { return report.catch_up(0).slows_training(); }));
  const pb::CatchUp before = report.catch_up(0);
  ASSERT_TRUE(Train(worker, 30s, [&] { return report.caught_up_size() == 1; }));
  EXPECT_LT(report.catch_up(0).bytes_done() - before.bytes_done(), before.bytes_left() * 5 / 3);
}

TEST_F(OverloadTest, AWorkerYieldsUntil12SecondsAfterItsLastReadAndNoLonger) {
  Puppet& worker = Join(0);
  AddJoinerBehindSlowLink(worker, 220'000);
  AskForEverything(worker);
  world_.RunFor(7s);
  Bytes read;
  read.Put(ReadHeader{7});
  PutRows(read, 0, 0, 2);
  SendStep(worker, kRows, read);
  world_.RunFor(4s);
  EXPECT_FALSE(Answered(worker, 7));
  world_.RunFor(2s);
  EXPECT_TRUE(Answered(worker, 7));
  EXPECT_EQ(master_.reports[0].catch_up(0).phase(), pb::CatchUp::SNAPSHOT);
}

// A task that lags sends several at once, and its next read comes behind them.
TEST_F(OverloadTest, EmptyStepsAddNothingToAYield) {
  Puppet& worker = Join(0);
  AddJoinerBehindSlowLink(worker, 220'000);
  AskForEverything(worker);
  world_.RunFor(7s);
  SendStep(worker, kRows);
  world_.RunFor(1s);
  for (int i = 0; i < 3; ++i) SendStep(worker, 0);
  Bytes read;
  read.Put(ReadHeader{7});
  PutRows(read, 0, 0, 2);
  Send(worker, {}, read);
  world_.RunFor(3s);
  EXPECT_FALSE(Answered(worker, 7));
  world_.RunFor(2s);
  EXPECT_TRUE(Answered(worker, 7));
}

// The other task may be waiting for this one's clock, or for the turn that it holds.
TEST_F(OverloadTest, NobodyYieldsWhileAnotherTaskIsOverdue) {
  Puppet& other = Join(1);
  Puppet& worker = Join(0);
  Bytes empty;
  empty.Put(StepHeader{1, 1, 0, 0});
  Send(other, empty, {});
  const Time stepped = world_.now();
  AddJoinerBehindSlowLink(worker, 220'000);
  world_.RunFor(stepped + 11s - world_.now());
  Bytes read;
  read.Put(ReadHeader{7});
  PutRows(read, 0, 0, 2);
  SendStep(worker, kRows, read);
  world_.RunFor(6s);
  EXPECT_FALSE(Answered(worker, 7));
  world_.RunFor(2s);
  EXPECT_TRUE(Answered(worker, 7));
}

TEST_F(OverloadTest, HungJoinerNeitherHoldsTrainingBackNorFillsTheDisk) {
  Puppet& worker = Join(0);
  AddJoinerBehindSlowLink(worker);
  const pb::ReplicaReport& report = master_.reports[0];
  ASSERT_TRUE(Train(worker, 5s, [&] { return report.catch_up(0).slows_training(); }));
  processes_[2]->Pause();
  const StepNumber before = Saved(worker);
  EXPECT_TRUE(Train(worker, 8s, [&] { return Saved(worker) > before + 30; }));
  Train(worker, 15s, [] { return false; });
  EXPECT_LT(disks_[0].UsedBytes(), 5 * kShardBytes);
  EXPECT_GT(report.catch_up(0).idle_ms(), 15'000);
}

TEST_F(OverloadTest, LargeFrameOnASlowLinkIsNotSilence) {
  Puppet& worker = Join(0);
  master_.silent_servers = 0;
  for (const int server : {0, 2}) processes_[server]->SlowLinks(1 << 20);
  SendStep(worker, kRows);
  world_.RunFor(3s);
  EXPECT_GE(worker.replies.size(), 3);
  ASSERT_TRUE(world_.RunUntil([&] { return Saved(worker) == 1; }, 10s));
  EXPECT_EQ(master_.silent_servers, 0);
}

TEST_F(OverloadTest, PausedWorkerGetsHeartbeatsAndIsReadAgain) {
  Puppet& worker = Join(0);
  processes_[2]->Pause();
  while (sent_ < 6) SendStep(worker, kRows);
  world_.RunFor(3s);
  EXPECT_TRUE(master_.reports[0].back_pressure());
  EXPECT_LT(master_.most_queued_bytes, kQueueBytes + kShardBytes);
  EXPECT_GE(worker.replies.size(), 6);
  EXPECT_EQ(Saved(worker), 0);
  processes_[2]->Resume();
  Settle();
  EXPECT_EQ(Saved(worker), 6);
}

TEST_F(OverloadTest, APausedWorkerDoesNotWaitForStepsThatCameAfterItsOwn) {
  Puppet& worker = Join(0);
  Puppet& paused = Join(1);
  processes_[2]->SlowLinks(1 << 20);
  const auto send_from_paused = [&](StepNumber number, uint32_t rows) {
    Bytes step;
    step.Put(StepHeader{1, 1, number, 0});
    PutRows(step, number, 0, rows);
    step.Append(AsBytes<int64_t>(std::vector<int64_t>(size_t{rows} * kWidth, 1)));
    Send(paused, step, {});
    world_.RunFor(100ms);
  };
  while (sent_ < 13) SendStep(worker, kRows / 8);
  world_.RunFor(100ms);
  send_from_paused(0, kRows / 2);  // This one fills the queue.
  send_from_paused(1, 2);
  // The other worker then keeps it more than half full, and is never paused itself.
  for (const Time end = world_.now() + 20s; world_.now() < end; world_.RunFor(50ms)) {
    if (sent_ < Saved(worker) + 11) SendStep(worker, kRows / 8);
  }
  EXPECT_GT(Saved(worker), 26);
  EXPECT_EQ(Saved(paused), 2);
}

TEST_F(OverloadTest, LargeRequestsWaitForRoomButNotForASenderThatHasStopped) {
  std::vector<Puppet*> senders(7);
  for (Puppet*& sender : senders) sender = &Join(1);
  Puppet& worker = Join(0);
  pb::Control announcement;
  announcement.mutable_large_request()->set_bytes(kShardBytes);
  for (Puppet* sender : senders) SendControl(*sender->process, sender->connection, announcement);
  world_.RunFor(100ms);
  SendControl(*worker.process, worker.connection, announcement);
  world_.RunFor(100ms);
  SendStep(worker, kRows);
  world_.RunFor(1500ms);
  EXPECT_EQ(Saved(worker), 0);
  EXPECT_GE(worker.replies.size(), 3);  // Heartbeats.
  world_.RunFor(1500ms);
  EXPECT_EQ(Saved(worker), 1);
}

TEST_F(OverloadTest, ALargeRequestDoesNotWaitForEachOfManySlowSendersInTurn) {
  std::vector<Puppet*> senders(100);
  for (Puppet*& sender : senders) sender = &Join(1);
  Puppet& worker = Join(0);
  pb::Control announcement;
  announcement.mutable_large_request()->set_bytes(kShardBytes);
  for (Puppet* sender : senders) SendControl(*sender->process, sender->connection, announcement);
  world_.RunFor(100ms);
  SendControl(*worker.process, worker.connection, announcement);
  world_.RunFor(100ms);
  SendStep(worker, kRows);
  world_.RunFor(5s);
  EXPECT_EQ(Saved(worker), 0);
  world_.RunFor(2s);
  EXPECT_EQ(Saved(worker), 1);
}

TEST_F(OverloadTest, ForgottenReadsLeaveTheirPlacesAtTheBound) {
  Puppet& worker = Join(0);
  for (uint64_t id = 1; id <= 3 * kMaxOpenReads; ++id) {
    Bytes read;
    read.Put(ReadHeader{id});
    PutRows(read, 1 << 20, 0, 2);
    Send(worker, {}, read);
    if (id == 1) continue;
    Bytes forget;
    forget.Put(RequestHeader{.flags = kForgetReads, .read_bytes = sizeof id});
    forget.Put(id);
    worker.process->Send(worker.connection, FrameType::kRequest, forget.view(), nullptr);
  }
  SendStep(worker, 2);
  Settle();
  EXPECT_EQ(Saved(worker), 1);
  EXPECT_EQ(master_.reports[0].parked_reads(), 1);
}

TEST_F(OverloadTest, ReadersThatStopHoldLittleMemoryAndDoNotStarveTheOthers) {
  std::vector<Puppet*> stopped(4);
  for (Puppet*& reader : stopped) reader = &Join(1);
  for (Puppet* reader : stopped) {
    for (size_t i = 0; i < kMaxOpenReads; ++i) AskForEverything(*reader);
    reader->process->Pause();
  }
  Puppet& healthy = Join(0);
  for (int i = 0; i < 3; ++i) AskForEverything(healthy);
  EXPECT_TRUE(world_.RunUntil([&] { return healthy.replies.size() == 3; }, 6s));
  EXPECT_GT(master_.most_queued_bytes, kShardBytes);
  constexpr size_t kParkedKeyBytes = 4 * kMaxOpenReads * kRows * sizeof(uint32_t);
  EXPECT_LT(master_.most_queued_bytes, kQueueBytes + kShardBytes + kParkedKeyBytes);
}

TEST_F(OverloadTest, SlowReadersFillNoMemoryAndLetAQuickOnePass) {
  std::vector<Puppet*> slow(8);
  for (Puppet*& reader : slow) reader = &Join(1);
  Puppet& quick = Join(0);
  for (Puppet* reader : slow) {
    reader->process->SlowLinks(50'000);
    AskForEverything(*reader);
  }
  Settle();
  AskForEverything(quick);
  const auto has_values = [](const Puppet* reader) {
    return std::ranges::any_of(reader->replies, [](const auto& r) { return r.header.read != 0; });
  };
  EXPECT_TRUE(world_.RunUntil([&] { return has_values(&quick); }, 30s));
  world_.RunFor(70s);
  EXPECT_LT(master_.most_queued_bytes, 2 * kQueueBytes + kShardBytes);
  EXPECT_GE(std::ranges::count_if(slow, has_values), 2);
}

TEST_F(OverloadTest, SlowReadersStayWithinTheBudgetOfReplies) {
  for (int count = 0; count < 16; ++count) {
    Puppet& reader = Join(1);
    reader.process->SlowLinks(50'000);
    AskForEverything(reader);
  }
  world_.RunFor(30s);
  EXPECT_LT(master_.most_queued_bytes, kQueueBytes + kShardBytes);
}

}  // namespace
}  // namespace nightjar
