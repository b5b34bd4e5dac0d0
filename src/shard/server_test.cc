// Scripted exchanges with real servers. The test plays the master and the workers.
#include "shard/server.h"

#include <gmock/gmock.h>

#include <numeric>

#include "protocol/control.h"
#include "sim/world/process.h"
#include "weights/testing.h"

namespace nightjar {
namespace {

// Records what it receives.
struct Puppet : Node {
  struct Answer {
    ReplyHeader header;
    std::string values;
  };
  void OnFrame(Time, ConnectionId connection, FrameType type, ByteView payload) override {
    ByteReader reader(payload);
    if (type == FrameType::kReply) {
      const ReplyHeader header = *reader.Take<ReplyHeader>();
      return replies.push_back({header, std::string(reader.rest())});
    }
    last = *ParseControl(payload);
    if (!last.has_server_report()) return messages.push_back(last);
    const ServerId server = last.server_report().member().server();
    servers[server] = connection;
    silent_tasks[server].clear();
    for (const pb::Silence& silence : last.server_report().silent_tasks()) {
      silent_tasks[server].push_back(silence.id());
    }
    silent_servers += last.server_report().silent_servers_size();
    most_queued_bytes = std::max(most_queued_bytes, last.server_report().queued_bytes());
    reports[server] = last.server_report().copies(0);
  }
  void OnClosed(Time, ConnectionId) override { closed = true; }
  Time Poll(Time now) override { return now + 1h; }

  sim::Process* process = nullptr;
  ConnectionId connection = 0;
  pb::Control last;
  std::vector<pb::Control> messages;
  std::vector<Answer> replies;
  std::map<ServerId, ConnectionId> servers;
  std::map<ServerId, pb::CopyReport> reports;  // Of shard 0.
  std::map<ServerId, std::vector<TaskIndex>> silent_tasks;
  int silent_servers = 0;  // Summed over all reports.
  uint64_t most_queued_bytes = 0;
  bool closed = false;
};

// Three servers, two tasks, staleness 0. Only shard 0 is placed. Each step adds to its row 0.
class ServerTest : public testing::Test {
 protected:
  static constexpr size_t kQueueBytes = 8 << 20;

  explicit ServerTest(uint64_t rows = 6, uint32_t width = 1, uint32_t rows_in_flight = 0) {
    job_.set_rows_in_flight(rows_in_flight);
    job_.set_step_rows(rows_in_flight);
    job_.set_id("job");
    job_.set_workers(2);
    job_.set_servers(3);
    job_.set_replicas(3);
    job_.set_snapshot_log_bytes(2000);
    pb::MatrixSpec& matrix = *job_.add_matrices();
    matrix.set_rows(rows);
    matrix.set_width(width);
    matrix.set_rule(pb::MatrixSpec::INTEGER_SUM);
    *job_.add_matrices() = TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, 6, 1);
    job_.mutable_matrices(1)->set_name("logistic");
    job_.set_window_rows(4);
    for (ServerId id = 0; id < 3; ++id) Start(id);
    Place(0, {0, 1, 2});
  }

  Puppet& NewPuppet(const std::string& name) {
    sim::Process& process = world_.Spawn(name, 9);
    Puppet& puppet = process.Host(std::make_unique<Puppet>());
    puppet.process = &process;
    return puppet;
  }

  pb::Member Member(ServerId id) const {
    pb::Member member;
    member.set_server(id);
    member.set_attempt(attempts_[id]);
    return member;
  }

  void Start(ServerId id) {
    const std::string name = absl::StrCat("server", id);
    sim::Process& process = *(processes_[id] = &world_.Spawn(name, id));
    ServerSetup setup{job_, id, ++attempts_[id], name, id};
    setup.uncommitted_bytes_limit = kQueueBytes;
    setup.reply_bytes_limit = kQueueBytes;
    setup.initial_weights = [this, id](ShardId shard) {
      auto weights = Weights::Create(job_, shard);
      if (shard == 0) first_weights_[id] = weights->get();
      return weights;
    };
    Server& server =
        process.Host(Server::Create(setup, process, process.Mount(disks_[id]), process));
    process.Post([&server] { server.SetMasterAddress("master"); });
    Settle();
  }

  // The new configuration reaches only the servers that it names.
  void Place(ServerId primary, const std::vector<ServerId>& in_sync,
             const std::vector<ServerId>& joining = {}) {
    pb::Control message;
    pb::ShardConfig& config = *message.mutable_placement()->add_shards();
    config.set_epoch(++epoch_);
    if (std::exchange(primary_, Member(primary)) != primary_) term_ = epoch_;
    config.set_term(term_);
    *config.mutable_primary() = primary_;
    for (const ServerId id : in_sync) *config.add_in_sync() = Member(id);
    for (const ServerId id : joining) *config.add_joining() = Member(id);
    for (ServerId id = 0; id < 3; ++id) {
      pb::ServerAddress& address = *message.mutable_placement()->add_servers();
      *address.mutable_member() = Member(id);
      address.set_address(absl::StrCat("server", id));
    }
    for (const auto& list : {in_sync, joining}) {
      for (const ServerId id : list) SendControl(*master_.process, master_.servers[id], message);
    }
    Settle();
  }

  void Fence(TaskIndex task, AttemptNumber attempt, bool retired = false) {
    pb::Control message;
    pb::TaskMark& mark = *message.mutable_fence()->add_tasks();
    mark.set_task(task);
    mark.set_attempt(attempt);
    mark.set_retired(retired);
    SendControl(*master_.process, master_.servers[primary_.server()], message);
    Settle();
  }

  Puppet& Join(TaskIndex task, AttemptNumber attempt = 1) {
    Puppet& worker = NewPuppet(absl::StrCat("worker", world_.NewId()));
    worker.connection = worker.process->Connect(absl::StrCat("server", primary_.server()));
    pb::Control message;
    message.mutable_hello()->set_job("job");
    message.mutable_hello()->set_task(task);
    message.mutable_hello()->set_attempt(attempt);
    SendControl(*worker.process, worker.connection, message);
    Settle();
    return worker;
  }

  void Request(Puppet& worker, const Bytes& step, const Bytes& read) {
    Send(worker, step, read);
    Settle();
  }

  static void Send(Puppet& worker, const Bytes& step, const Bytes& read, uint32_t flags = 0) {
    Bytes frame;
    frame.Put(RequestHeader{0, read.empty() ? kAcknowledge : flags,
                            static_cast<uint32_t>(step.size()),
                            static_cast<uint32_t>(read.size())});
    frame.Append(step.view());
    frame.Append(read.view());
    worker.process->Send(worker.connection, FrameType::kRequest, frame.view(), nullptr);
  }

  void Push(Puppet& worker, const StepHeader& header, int64_t value, uint64_t row = 0) {
    Bytes step;
    step.Put(header);
    step.Put(SectionHeader{header.number, 1, 0, Encoding::kInt64});
    step.Put(row);
    step.Put(value);
    Request(worker, step, {});
  }

  std::optional<int64_t> Pull(Puppet& worker, TaskClock clock) {
    Bytes read;
    read.Put(ReadHeader{world_.NewId()});
    read.Put(SectionHeader{clock, 1, 0, Encoding::kInt64});
    read.Put(uint64_t{0});
    worker.replies.clear();
    Request(worker, {}, read);
    return LastValue(worker);
  }

  static std::optional<int64_t> LastValue(const Puppet& worker) {
    if (worker.replies.empty()) return std::nullopt;
    return ByteReader(worker.replies.back().values).Take<int64_t>();
  }
  static StepNumber Saved(const Puppet& worker) {
    return worker.replies.empty() ? 0 : worker.replies.back().header.saved_steps;
  }
  static pb::Refusal::Reason RefusalOf(const Puppet& worker) {
    EXPECT_TRUE(worker.last.has_refusal());
    return worker.last.refusal().reason();
  }
  bool HasFile(ServerId id, const std::string& name) {
    return std::ranges::count(*disks_[id].Open()->List(), name) > 0;
  }
  void Settle() { world_.RunFor(1s); }

  sim::World world_{1};
  pb::JobSpec job_;
  std::array<sim::SimDisk, 3> disks_{sim::SimDisk(world_), sim::SimDisk(world_),
                                     sim::SimDisk(world_)};
  std::array<sim::Process*, 3> processes_{};
  std::array<AttemptNumber, 3> attempts_{};
  std::array<const Weights*, 3> first_weights_{};  // Of shard 0, until it loads a snapshot.
  Puppet& master_ = NewPuppet("master");
  pb::Member primary_;
  uint64_t epoch_ = 0;
  uint64_t term_ = 0;
};

TEST_F(ServerTest, RepeatedStepIsAcknowledgedButAppliedOnce) {
  Puppet& worker = Join(0);
  Push(worker, {0, 1, 0}, 5);
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(worker.replies.size(), 2);
  EXPECT_EQ(Saved(worker), 1);
  EXPECT_EQ(Pull(worker, 0), 5);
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

TEST_F(ServerTest, MergedPushesCountOnceAndInTheirWindowsAcrossFailovers) {
  const std::unique_ptr<Weights> unmerged = *Weights::Create(job_, 0);
  for (ServerId primary = 0; primary < 3; ++primary) {
    Place(primary, {0, 1, 2});
    Puppet& worker = Join(0);
    for (StepNumber number = 7 * primary; number < 7 * primary + 7; ++number) {
      const auto gradient = static_cast<float>(number);
      TestStep(job_).Add<float>(1, {0}, {gradient}).ApplyTo(*unmerged, 1);
      Bytes step;
      step.Put(StepHeader{0, 1, number, 0, {.rows = 1}});
      step.Put(SectionHeader{number, 1, 1, Encoding::kBfloat16});
      step.Put(uint64_t{0});
      step.Put(uint64_t{ToBfloat16(gradient)});
      for (int repeat = 0; repeat < 2; ++repeat) Send(worker, step, {});
    }
    Settle();
    Bytes read;
    read.Put(ReadHeader{1});
    read.Put(SectionHeader{0, 1, 1, Encoding::kFloat32});
    read.Put(uint64_t{0});
    Request(worker, {}, read);
    EXPECT_EQ(ByteReader(worker.replies.back().values).Take<float>(),
              ReadRows<float>(job_, *unmerged, 1, {0})[0]);
  }
}

TEST_F(ServerTest, RepeatedStepOverOtherRowsIsRefused) {
  Puppet& worker = Join(0);
  Push(worker, {0, 1, 0}, 5);
  Push(worker, {0, 1, 0, 0, {.cursor = {.end = {0, 9}}}}, 5);
  EXPECT_EQ(RefusalOf(worker), pb::Refusal::DIFFERENT_STEP);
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

// There is room for one step of ten rows.
class TurnTest : public ServerTest {
 protected:
  TurnTest() : ServerTest(6, 1, /*rows_in_flight=*/10) {}

  uint64_t AskForTurn(Puppet& worker, TaskClock clock = 0) {
    const uint64_t id = world_.NewId();
    Bytes read;
    read.Put(ReadHeader{id});
    read.Put(SectionHeader{clock, 0, 0, Encoding::kInt64});
    Send(worker, {}, read, kTurn);
    Settle();
    return id;
  }
  static bool Answered(const Puppet& worker, uint64_t id) {
    return std::ranges::any_of(worker.replies,
                               [id](const auto& reply) { return reply.header.read == id; });
  }

  Puppet& first_ = Join(0);
  Puppet& second_ = Join(1);
};

TEST_F(TurnTest, PassesOnOnlyWhenTheHoldersStepIsCommitted) {
  EXPECT_TRUE(Answered(first_, AskForTurn(first_)));
  const uint64_t waiting = AskForTurn(second_);
  Settle();
  EXPECT_FALSE(Answered(second_, waiting));
  EXPECT_THAT(master_.reports[0].holding_tasks(), testing::ElementsAre(0));
  processes_[2]->Pause();
  Push(first_, {0, 1, 0, 0, {.rows = 10}}, 5);
  EXPECT_FALSE(Answered(second_, waiting));
  processes_[2]->Resume();
  Settle();
  EXPECT_TRUE(Answered(second_, waiting));
}

TEST_F(TurnTest, AFencedHolderLosesIts) {
  AskForTurn(first_);
  const uint64_t waiting = AskForTurn(second_);
  Fence(0, 2);
  EXPECT_TRUE(Answered(second_, waiting));
}

TEST_F(TurnTest, ATaskAtTheBoundDoesNotKeepOneFromTheTaskThatItWaitsFor) {
  Push(first_, {0, 1, 0}, 5);
  const uint64_t ahead = AskForTurn(first_, 1);
  EXPECT_TRUE(Answered(second_, AskForTurn(second_)));
  EXPECT_FALSE(Answered(first_, ahead));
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

  void SendStep(Puppet& worker, uint32_t rows) {
    Bytes step;
    step.Put(StepHeader{0, 1, sent_, Saved(worker)});
    PutRows(step, sent_, sent_ * rows % kRows, rows);
    step.Append(AsBytes<int64_t>(std::vector<int64_t>(size_t{rows} * kWidth, 1)));
    Send(worker, step, {});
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

  void AddJoinerBehindSlowLink(Puppet& worker) {
    processes_[2]->Kill();
    Place(0, {0, 1});
    Train(worker, 4s, [] { return false; });
    disks_[2].Restore({});
    Start(2);
    processes_[2]->link_bytes_per_second = 1 << 20;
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

TEST_F(OverloadTest, JoinerSlowerThanTheLogCatchesUpWhileTrainingGoesOn) {
  Puppet& worker = Join(0);
  AddJoinerBehindSlowLink(worker);
  const pb::CopyReport& report = master_.reports[0];
  ASSERT_TRUE(Train(worker, 5s, [&] { return report.catch_up(0).slows_training(); }));
  EXPECT_GT(report.catch_up(0).bytes_left(), 0);
  const StepNumber before = Saved(worker);
  ASSERT_TRUE(Train(worker, 30s, [&] { return report.caught_up_size() == 1; }));
  EXPECT_GT(Saved(worker), before + 10);
  // It was sent one snapshot, and what the log grew by meanwhile.
  EXPECT_LT(report.catch_up(0).bytes_done(), 6 * kShardBytes);
}

TEST_F(OverloadTest, HungJoinerNeitherHoldsTrainingBackNorFillsTheDisk) {
  Puppet& worker = Join(0);
  AddJoinerBehindSlowLink(worker);
  const pb::CopyReport& report = master_.reports[0];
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
  processes_[0]->link_bytes_per_second = processes_[2]->link_bytes_per_second = 1 << 20;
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

TEST_F(ServerTest, FailedSyncTakesTheReplicaOutOfService) {
  Puppet& worker = Join(0);
  disks_[1].FailNextSync();
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(Saved(worker), 0);
  EXPECT_EQ(master_.reports[1].state(), pb::CopyReport::FAILED);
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
