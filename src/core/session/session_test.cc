#include <gmock/gmock.h>

#include <numeric>

#include "core/protocol/stage_times.h"
#include "core/protocol/step_times.h"
#include "core/session/testing.h"

namespace nightjar::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Cursor kSteps[] = {{{0, 0}, {0, 10}}, {{0, 10}, {1, 5}}, {{1, 5}, {1, 9}}};

// Plays the master, and servers "s0" and "s1", each of which leads the shard of its number.
class SessionTest : public ::testing::Test, public Network {
 protected:
  explicit SessionTest(pb::JobShape job = TestJob(2)) : job_(std::move(job)) {}

  ConnectionId Connect(const std::string& address) override {
    dialled_.push_back(address);
    return dialled_.size();
  }
  void Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) override {
    Bytes payload(head);
    if (body) payload.Append(body->view());
    std::string line = dialled_[connection - 1];
    if (type == FrameType::kRequest) {
      const Request request = ParseRequest(payload.view());
      if (request.step) absl::StrAppend(&line, " step", request.step->number);
      if (request.header.flags == kForgetReads) absl::StrAppend(&line, " forget");
      if (request.read != 0) absl::StrAppend(&line, " read", request.read);
      if (request.header.flags == kAcknowledge) absl::StrAppend(&line, " ack");
      sent_.push_back(line);
    } else if (const pb::Control message = *ParseControl(payload.view()); message.has_hello()) {
      sent_.push_back(absl::StrCat(line, " hello", message.hello().shard()));
    } else if (message.has_worker_report()) {
      reports_.push_back(message.worker_report());
    }
  }
  void Close(ConnectionId) override {}
  void SetReading(ConnectionId, bool) override {}
  size_t UnsentBytes(ConnectionId) const override { return unsent_bytes_; }

  ConnectionId To(const std::string& address) const {
    return dialled_.rend() - std::find(dialled_.rbegin(), dialled_.rend(), address);
  }
  std::vector<std::string> ServersDialled() const {
    std::vector<std::string> servers = dialled_;
    std::erase(servers, "master");
    return servers;
  }
  Time Poll() {
    if (now_ >= next_roll_call_) {
      pb::Control message;
      message.mutable_roll_call();
      Tell("master", message);
      next_roll_call_ = now_ + 1s;
    }
    return std::min(session_->Poll(now_), next_roll_call_);
  }
  // What was sent to servers since the last call, after `span` more has passed.
  std::vector<std::string> Sent(Duration span = 0s) {
    const Time end = now_ + span;
    for (Time next; (next = Poll()) <= end; now_ = next) EXPECT_GT(next, now_);
    now_ = end;
    return std::exchange(sent_, {});
  }
  void Tell(const std::string& from, const pb::Control& message) {
    session_->OnFrame(now_, To(from), FrameType::kControl, message.SerializeAsString());
  }
  void Reply(ShardId shard, StepNumber saved, ReadId read = 0, Duration parked = {}) {
    Bytes frame;
    frame.Put(ReplyHeader{.shard = shard,
                          .saved_steps = saved,
                          .read = read,
                          .parked_micros = static_cast<uint32_t>(parked / 1us)});
    if (read != 0) frame.Put(uint64_t{0});
    session_->OnFrame(now_, To(absl::StrCat("s", shard)), FrameType::kReply, frame.view());
  }
  void Appoint(ShardId shard, ServerId server, uint64_t epoch) {
    pb::Control message;
    Place(*message.mutable_placement(), shard, server, epoch, absl::StrCat("s", server));
    Tell("master", message);
  }
  void Refuse(pb::Refusal::Reason reason) {
    pb::Control message;
    message.mutable_refusal()->set_reason(reason);
    Tell("s0", message);
  }
  void Join(size_t saved_at_0 = 0, size_t saved_at_1 = 0) {
    session_->SetAgent(Connect("master"));
    Sent();
    Appoint(0, 0, 1);
    Appoint(1, 1, 1);
    EXPECT_THAT(Sent(), ElementsAre("s0 hello0", "s1 hello1"));
    Tell("s0", WelcomeAfter(0, std::span(kSteps, saved_at_0)));
    EXPECT_FALSE(session_->joined());
    Tell("s1", WelcomeAfter(1, std::span(kSteps, saved_at_1)));
    ASSERT_TRUE(session_->joined());
  }
  absl::Status Commit(Cursor cursor = {}) {
    NJ_RETURN_IF_ERROR(step_.Tick(kDense));
    return session_->Commit(step_, {.cursor = cursor});
  }
  ReadId StartRead() {
    return session_->StartRead({{RouteKeys(job_, kDense, std::vector<Key>{0, 1}).value()}}).value();
  }

  const pb::JobShape job_;
  StorageProgress storage_;
  const std::unique_ptr<Session> session_ = Session::Create(
      {.job = job_, .attempt = 2, .seed = 1, .storage = [this] { return storage_; }, .host = "s1"},
      *this);
  StepBuilder step_{job_};
  Time now_;
  Time next_roll_call_;
  std::vector<std::string> dialled_;
  std::vector<std::string> sent_;
  std::vector<pb::WorkerReport> reports_;
  size_t unsent_bytes_ = 0;
};

TEST_F(SessionTest, TimeParkedAtTheBoundIsNotHeldAgainstTheShard) {
  Join();
  for (const Duration parked : {0ms, 2500ms}) {
    const ReadId read = StartRead();
    session_->SendReads();
    Sent(1s);
    Reply(0, 0, read);
    Sent(2s);
    Reply(1, 0, read, parked);
    session_->TakeRead(read);
  }
  Sent(1s);
  EXPECT_THAT(reports_.back().sole_wait_ms(), ElementsAre(0, 2000 + 500));
}

TEST_F(SessionTest, BytesFromStorageAreProgress) {
  Join();
  pb::Control grant;
  grant.mutable_grants()->add_splits();
  Tell("master", grant);
  Sent(20s);
  EXPECT_EQ(reports_.back().unaided_ms(), 20'000);
  storage_ = {.last = now_, .awaits_input = true};
  Sent(3s);
  EXPECT_EQ(reports_.back().unaided_ms(), 3000);
  EXPECT_TRUE(reports_.back().awaits_input());
}

TEST_F(SessionTest, AReadIsAWaitOnlyWhileTheCallerLooksForItsAnswer) {
  Join();
  pb::Control grant;
  grant.mutable_grants()->add_splits();
  Tell("master", grant);
  const ReadId read = StartRead();
  session_->SendReads();
  Sent(20s);
  EXPECT_GE(reports_.back().unaided_ms(), 19'000);
  EXPECT_FALSE(reports_.back().waiting());
  for (int look = 0; look < 200; ++look) {
    ASSERT_FALSE(session_->Answered(read));
    Sent(10ms);
  }
  EXPECT_LE(reports_.back().unaided_ms(), 10);
}

TEST_F(SessionTest, AParkedReadExcusesASeekOnlyOnceTheCallerHasStoppedWaitingForThat) {
  Join();
  const ReadId read = StartRead();
  session_->SendReads();
  const auto look_for_20s = [&] {
    for (int look = 0; look < 200; ++look) {
      ASSERT_FALSE(session_->Answered(read));
      Sent(100ms);
    }
  };
  session_->SetAwaitsSeek(true);
  look_for_20s();
  EXPECT_GE(reports_.back().unaided_ms(), 19'000);
  session_->SetAwaitsSeek(false);
  look_for_20s();
  EXPECT_LE(reports_.back().unaided_ms(), 21'000);
}

TEST_F(SessionTest, ASteadyStepCostsOneRequestForEachShard) {
  Join();
  for (StepNumber step = 0; step < 100; ++step) {
    const ReadId read = StartRead();
    EXPECT_THAT(Sent(100ms), IsEmpty());
    ASSERT_TRUE(Commit().ok());
    EXPECT_THAT(Sent(100ms), ElementsAre(absl::StrCat("s0 step", step, " read", read),
                                         absl::StrCat("s1 step", step, " read", read)));
    Reply(0, step, read);
    EXPECT_FALSE(session_->Answered(read));
    Reply(1, step, read);
    session_->TakeRead(read);
  }
  EXPECT_EQ(session_->saved_steps(), 99);
  EXPECT_THAT(Sent(800ms), ::testing::UnorderedElementsAre("s0 ack", "s1 ack"));
  Reply(0, 100);
  Reply(1, 100);
  EXPECT_THAT(Sent(60s), IsEmpty());
}

TEST_F(SessionTest, ATrainersEmptyStepsAreNoProgressUntilItHasTrainedARow) {
  Join(1, 1);
  const Position resumed = kSteps[0].end;
  for (int step = 0; step < 2; ++step) ASSERT_TRUE(Commit({resumed, resumed}).ok());
  ASSERT_TRUE(Commit(kSteps[1]).ok());
  ASSERT_TRUE(Commit({kSteps[1].end, kSteps[1].end}).ok());
  Sent(2s);
  EXPECT_EQ(reports_.back().seeking_steps(), 3);
}

TEST_F(SessionTest, ReportsTheTimeFromEachCommitToTheNext) {
  Join();
  for (const Duration pause : {100ms, 100ms, 900ms, 2000ms}) {
    ASSERT_TRUE(Commit().ok());
    Sent(pause);
  }
  std::vector<uint32_t> expected(StepTimeBucket(900ms) + 1);
  expected[StepTimeBucket(100ms)] = 2;
  expected.back() = 1;
  EXPECT_THAT(reports_.back().step_times(), ::testing::ElementsAreArray(expected));
  EXPECT_NEAR(StepTimeBoundSeconds(StepTimeBucket(900ms)), 1.024, 1e-9);
}

TEST_F(SessionTest, RedoesHalfSavedStepsOnlyWhereTheyAreMissing) {
  Join(3, 1);
  EXPECT_EQ(session_->next_step(), 1);
  EXPECT_EQ(session_->position(), kSteps[0].end);
  EXPECT_THAT(session_->clocks(), ElementsAre(1, 0, 0));
  EXPECT_THAT(session_->Commit(step_, {kSteps[1]}).ToString(), HasSubstr("same cursor and ticks"));
  EXPECT_THAT(Commit(kSteps[2]).ToString(), HasSubstr("same cursor and ticks"));
  ASSERT_TRUE(Commit(kSteps[1]).ok());
  ASSERT_TRUE(Commit(kSteps[2]).ok());
  EXPECT_EQ(session_->Redo(3), nullptr);
  EXPECT_THAT(Commit().ToString(), HasSubstr("moves the cursor back"));
  ASSERT_TRUE(Commit({{1, 9}, {2, 0}}).ok());
  EXPECT_THAT(Sent(), ElementsAre("s0 step3", "s1 step1", "s1 step2", "s1 step3"));
}

TEST_F(SessionTest, ARedoThatFindsOtherRowsFailsTheJobAndIsNotSent) {
  Join(1, 0);
  ASSERT_TRUE(step_.Tick(kDense).ok());
  EXPECT_FALSE(session_->Commit(step_, {.cursor = kSteps[0], .skipped = 1}).ok());
  EXPECT_THAT(Sent(1s), IsEmpty());
  EXPECT_THAT(reports_.back().failure(), HasSubstr("--fresh"));
  EXPECT_TRUE(reports_.back().input_refused());
}

TEST_F(SessionTest, ACursorMustBeginWhereTheLastEnded) {
  Join(1, 1);
  for (const Position begin : {Position{0, 9}, Position{0, 11}, Position{1, 0}}) {
    EXPECT_THAT(std::string(Commit({begin, {1, 5}}).message()), HasSubstr("cursor"));
  }
  EXPECT_TRUE(Commit(kSteps[1]).ok());
}

TEST_F(SessionTest, TextThatIsNotUtf8StillReachesTheMaster) {
  Join();
  session_->NoteDamaged("caf\xe9");
  session_->Fail("\xc3\xa9 \xe9 \xc3");
  Sent(1s);
  EXPECT_EQ(reports_.back().failure(), "\xc3\xa9 ? ?");
  EXPECT_THAT(reports_.back().damaged(), ElementsAre("caf?"));
}

class SessionWithInputTest : public SessionTest {
 protected:
  SessionWithInputTest() : SessionTest(JobWithInput()) {}
  static pb::JobShape JobWithInput() {
    pb::JobShape job = TestJob(2);
    job.set_reads_files(true);
    return job;
  }
};

TEST_F(SessionWithInputTest, ACursorStaysWithinTheGrants) {
  Join();
  pb::Control message;
  message.mutable_grants()->add_splits();
  Tell("master", message);
  EXPECT_THAT(std::string(Commit({{0, 0}, {1, 1}}).message()), HasSubstr("granted"));
  EXPECT_TRUE(Commit({{0, 0}, {1, 0}}).ok());
}

TEST_F(SessionTest, FinishingBeforeTheRedoFailsTheJob) {
  Join(2, 1);
  session_->Finish();
  Sent(10ms);
  EXPECT_THAT(reports_.back().failure(), HasSubstr("without redoing step 1"));
  EXPECT_FALSE(reports_.back().done());
}

TEST_F(SessionTest, ResendsToANewPrimaryAndIgnoresAStalePlacement) {
  Join();
  ASSERT_TRUE(Commit().ok());
  StartRead();
  ASSERT_TRUE(Commit().ok());
  ASSERT_TRUE(Commit().ok());
  Sent();
  Appoint(0, 1, 3);
  Appoint(0, 0, 2);
  EXPECT_THAT(Sent(), ElementsAre("s1 hello0"));
  Tell("s1", WelcomeAfter(0, std::span(kSteps, 1), 3));
  EXPECT_THAT(Sent(), ElementsAre("s1 step1", "s1 step2 read1"));
  EXPECT_THAT(dialled_, ElementsAre("master", "s0", "s1", "s1"));  // One for each shard.
}

class CustomSessionTest : public SessionTest {
 protected:
  CustomSessionTest() : SessionTest(CustomJob()) {}

  static pb::JobShape CustomJob() {
    pb::JobShape job = TestJob(2);
    job.set_custom_worker(true);
    return job;
  }
};

// Unlike a trainer, a custom worker may never read, and no other reply would acknowledge the step.
TEST_F(CustomSessionTest, AStepWithoutAReadAsksToBeAcknowledgedWhenRedoneOrResent) {
  Join(2, 1);
  ASSERT_TRUE(Commit(kSteps[1]).ok());
  StartRead();
  ASSERT_TRUE(Commit(kSteps[2]).ok());
  EXPECT_THAT(Sent(), ElementsAre("s0 step2 read1", "s1 step1 ack", "s1 step2 read1"));
  Appoint(1, 0, 2);
  EXPECT_THAT(Sent(), ElementsAre("s0 hello1"));
  Tell("s0", WelcomeAfter(1, std::span(kSteps, 1), 2));
  EXPECT_THAT(Sent(), ElementsAre("s0 step1 ack", "s0 step2 read1"));
}

TEST_F(SessionTest, ReportsLostStepsButNotADeposedPrimary) {
  Join();
  ASSERT_TRUE(Commit().ok());
  Refuse(pb::Refusal::NOT_PRIMARY);
  Sent(100ms);
  Tell("s0", WelcomeAfter(0, std::span(kSteps, 1), 3));
  Appoint(0, 1, 2);
  Sent();
  Tell("s1", WelcomeAfter(0, {}, 2));
  EXPECT_EQ(session_->failure(), "");
  Appoint(0, 1, 4);
  Sent();
  Tell("s1", WelcomeAfter(0, {}, 4));
  Sent(10ms);
  EXPECT_THAT(reports_.back().failure(), HasSubstr("shard 0 has lost updates"));
}

TEST_F(SessionTest, BacksOffFromARefusingServer) {
  Join();
  for (int tick = 0; tick < 3000; ++tick) {
    session_->OnClosed(now_, To("s0"));
    Sent(10ms);
  }
  EXPECT_THAT(std::ranges::count(dialled_, "s0"),
              ::testing::AllOf(::testing::Ge(28), ::testing::Le(45)));
  ASSERT_EQ(reports_.back().shard_waits_size(), 1);
  EXPECT_GT(reports_.back().shard_waits(0).ms(), 28'000);
  EXPECT_FALSE(reports_.back().shard_waits(0).connected());
}

TEST_F(SessionTest, WaitingForThePlacementIsNotHeldAgainstAServer) {
  session_->SetAgent(Connect("master"));
  Sent(20s);
  Appoint(0, 0, 1);
  Sent(2s);
  EXPECT_THAT(reports_.back().shard_waits(0).ms(),
              ::testing::AllOf(::testing::Gt(0), ::testing::Le(2000)));
  EXPECT_EQ(reports_.back().shard_waits(1).ms(), 0);
}

TEST_F(SessionTest, RedialsOnlyAMuteServer) {
  Join();
  const ReadId read = StartRead();
  session_->SendReads();
  for (int second = 0; second < 10; ++second) {
    for (int look = 0; look < 100; ++look) {
      ASSERT_FALSE(session_->Answered(read));
      Sent(10ms);
    }
    Reply(1, 0);
  }
  EXPECT_EQ(std::ranges::count(dialled_, "s0"), 2);
  EXPECT_EQ(std::ranges::count(dialled_, "s1"), 1);
  EXPECT_TRUE(reports_.back().waiting());
}

TEST_F(SessionTest, AResetDoesNotTurnTheWaitOfAParkedReadIntoLateness) {
  Join();
  StartRead();
  session_->SendReads();
  for (int round = 0; round < 10; ++round) {  // Each heartbeat comes before a probe is due.
    Sent(700ms);
    Reply(0, 0);
    Reply(1, 0);
  }
  Sent(740ms);
  session_->OnClosed(now_, To("s0"));
  const Time reset = now_;
  for (reports_.clear(); reports_.empty();) Sent(10ms);
  ASSERT_EQ(reports_.back().shard_waits(0).shard(), 0);
  EXPECT_LE(1ms * reports_.back().shard_waits(0).ms(), now_ - reset + 600ms);
}

TEST_F(SessionTest, APauseOfTheProcessIsNoPartOfItsStart) {
  Join();
  pb::Control grant;
  grant.mutable_grants()->add_splits();
  Tell("master", grant);
  Sent(3s);
  now_ += 15s;
  Sent(2s);
  ASSERT_TRUE(Commit({.end = {0, 1}}).ok());
  Sent(2s);
  EXPECT_NEAR(reports_.back().start_ms(), 5000, 500);
}

TEST_F(SessionTest, AHelloThatGetsHeartbeatsKeepsItsPlace) {
  session_->SetAgent(Connect("master"));
  Sent();
  Appoint(0, 0, 1);
  Appoint(1, 1, 1);
  for (int round = 0; round < 4; ++round) {
    Sent(10s);
    Reply(1, 0);
  }
  EXPECT_EQ(std::ranges::count(dialled_, "s0"), 2);
  EXPECT_EQ(std::ranges::count(dialled_, "s1"), 1);
}

TEST_F(SessionTest, GivesALargeStepTimeToArrive) {
  Join();
  std::vector<Key> keys(1 << 20);
  std::iota(keys.begin(), keys.end(), 0);
  ASSERT_TRUE(
      step_.Push(*RouteKeys(job_, kWide, keys).value(), std::vector<float>(3 * keys.size())).ok());
  ASSERT_TRUE(Commit().ok());
  Sent(11s);
  EXPECT_THAT(ServersDialled(), ElementsAre("s0", "s1"));
  Sent(10s);
  EXPECT_THAT(ServersDialled(), ::testing::UnorderedElementsAre("s0", "s1", "s0", "s1"));
}

TEST_F(SessionTest, ReportsItsLongestWait) {
  Join(1, 1);
  for (const Duration wait : {1s, 3s, 2s}) {
    const ReadId read = StartRead();
    session_->SendReads();
    Sent(wait);
    Reply(0, 1, read);
    Reply(1, 1, read);
    Sent(5s);
  }
  EXPECT_EQ(reports_.back().longest_wait_ms(), 3000);
}

TEST_F(SessionTest, ItsOwnPauseIsNoReasonToRedial) {
  Join();
  ASSERT_TRUE(Commit().ok());
  Sent();
  now_ += 40s;
  EXPECT_THAT(Sent(), ElementsAre("s0 ack", "s1 ack"));
  EXPECT_EQ(dialled_.size(), 3);
}

TEST_F(SessionTest, SendsAReadAgainWhenAsked) {
  Join();
  pb::Control again;
  again.mutable_read_again()->set_read(StartRead());
  session_->SendReads();
  Sent();
  Tell("s0", again);
  EXPECT_THAT(Sent(), ElementsAre("s0 read1"));
}

TEST_F(SessionTest, AnAbandonedReadFreesItsPlaceAtThePrimaryBeforeTheNextIsSent) {
  Join();
  for (size_t i = 0; i < kMaxOpenReads; ++i) StartRead();
  session_->SendReads();
  Sent();
  EXPECT_FALSE(session_->StartRead({}).ok());
  Reply(0, 0, 1);
  session_->AbandonRead(1);
  StartRead();
  session_->SendReads();
  EXPECT_THAT(Sent(), ElementsAre("s0 read17", "s1 forget", "s1 read17"));
  EXPECT_FALSE(session_->StartRead({}).ok());
}

TEST_F(SessionTest, TheLibrarysReadsTakeNoneOfTheCallersPlaces) {
  Join();
  EXPECT_TRUE(session_->StartEmptyRead(/*turn=*/false).ok());
  for (size_t i = 0; i < kMaxOpenReads; ++i) StartRead();
  EXPECT_TRUE(session_->StartEmptyRead(/*turn=*/true).ok());
}

TEST_F(SessionTest, ARequestThatTricklesGetsANewConnectionWhichHasLonger) {
  Join();
  ASSERT_TRUE(Commit().ok());
  const auto trickle = [this] {
    Duration age{};
    for (const ConnectionId first = To("s0"); To("s0") == first && age < 200s; Sent(1s)) {
      Reply(0, 0, 0, age += 1s);
    }
    Tell("s0", WelcomeAfter(0, {}));
    return age;
  };
  EXPECT_EQ(trickle(), 12s);
  EXPECT_EQ(trickle(), 96s);
}

TEST_F(SessionTest, ReportsOnlyWhatEveryShardSaved) {
  Join();
  while (session_->CanCommit()) ASSERT_TRUE(Commit({session_->position(), {1, 5}}).ok());
  EXPECT_EQ(session_->next_step(), kMaxUnsavedSteps);
  session_->Finish();
  Sent();
  Reply(0, kMaxUnsavedSteps);
  Reply(1, 2);
  Sent(2s);
  EXPECT_THAT(reports_.back().clocks(), ElementsAre(2, 0, 0));
  EXPECT_EQ(reports_.back().saved_split(), 1);
  EXPECT_FALSE(reports_.back().done());
  Reply(1, kMaxUnsavedSteps);
  Sent(5ms);
  EXPECT_TRUE(reports_.back().done());
}

TEST_F(SessionTest, ReportsDoNotQueueUp) {
  Join();
  Sent(10ms);
  reports_.clear();
  unsent_bytes_ = 1;
  Sent(5s);
  EXPECT_THAT(reports_, IsEmpty());
  unsent_bytes_ = 0;
  Sent(50ms);
  EXPECT_EQ(reports_.size(), 1);
}

TEST_F(SessionTest, FallsSilentOnceSuperseded) {
  Join();
  ASSERT_TRUE(Commit().ok());
  Refuse(pb::Refusal::SUPERSEDED);
  EXPECT_THAT(Sent(10s), IsEmpty());
  EXPECT_THAT(session_->end()->reason, HasSubstr("superseded"));
}

class StandingSessionTest : public SessionTest {
 protected:
  StandingSessionTest() : SessionTest(StandingJob()) {}
  static pb::JobShape StandingJob() {
    pb::JobShape job = TestJob(2);
    job.set_standing_turns(true);
    return job;
  }
};

TEST_F(StandingSessionTest, StepsThatWaitForNoReplyAreAllTimed) {
  Join();
  const std::array ids{StartRead()};
  session_->SendReads();
  Sent();
  for (const ShardId shard : {0, 1}) Reply(shard, 0, ids[0]);
  for (int step = 0; step < 2; ++step, now_ += 1s) {
    session_->CopyRead(now_, ids);
    ASSERT_TRUE(Commit().ok());
  }
  Sent(2s);
  EXPECT_EQ(reports_.back().fast_steps(), 2);
  EXPECT_EQ(reports_.back().stage_times(static_cast<int>(StepStage::kCompute)).seconds(), 2);
}

TEST_F(StandingSessionTest, OnlyAShardWithAReplicaOnThisMachineLagsHere) {
  Join();
  Read read =
      Read::Create(job_, {{RouteKeys(job_, kDense, std::vector<Key>{0, 1}).value()}}, 0).value();
  for (const ShardId shard : {0, 1}) {
    const ReplyHeader reply{
        .shard = shard, .read = 1, .job_rows = 10 + 60 * shard, .arrived_rows = 100 - 20 * shard};
    ASSERT_TRUE(read.Accept(reply, Bytes(std::string(8, 0))));
  }
  const auto put_replica_here = [this](ShardId shard) {
    pb::Control message;
    Place(*message.mutable_placement(), shard, shard.value(), 2, absl::StrCat("s", shard));
    message.mutable_placement()->mutable_shards(0)->add_in_sync()->set_server(1);
    Tell("master", message);
  };
  EXPECT_EQ(session_->RowsLaggingHere(read), 0);
  put_replica_here(1);
  EXPECT_EQ(session_->RowsLaggingHere(read), 30);
  put_replica_here(0);
  EXPECT_EQ(session_->RowsLaggingHere(read), 90);
}

class SpreadSessionTest : public SessionTest {
 protected:
  // Server 2 is the backup of shard 0.
  SpreadSessionTest() : SessionTest(SpreadJob()) {
    Join();
    pb::Control message;
    Place(*message.mutable_placement(), 0, 2, 1, "s2");
    pb::ShardConfig& config = *message.mutable_placement()->mutable_shards(0);
    const pb::Member backup = config.primary();
    config.set_epoch(2);
    config.mutable_primary()->set_server(0);
    *config.add_in_sync() = config.primary();
    *config.add_in_sync() = backup;
    Tell("master", message);
    EXPECT_THAT(Sent(60s), IsEmpty());
    EXPECT_THAT(ServersDialled(), ElementsAre("s0", "s1", "s2"));
  }

  static pb::JobShape SpreadJob() {
    pb::JobShape job = TestJob(2);
    job.set_replicas(2);
    job.set_spread_replicas(true);
    return job;
  }
};

TEST_F(SpreadSessionTest, AFailoverNeedsNoNewConnection) {
  Appoint(0, 2, 3);
  EXPECT_THAT(Sent(), ElementsAre("s2 hello0"));
  EXPECT_THAT(ServersDialled(), ElementsAre("s0", "s1", "s2"));
}

TEST_F(SpreadSessionTest, ABackupThatHungUpIsDialledOnlyOnceItLeads) {
  session_->OnClosed(now_, To("s2"));
  Sent(60s);
  EXPECT_THAT(ServersDialled(), ElementsAre("s0", "s1", "s2"));
  Appoint(0, 2, 3);
  EXPECT_THAT(Sent(), ElementsAre("s2 hello0"));
  EXPECT_THAT(ServersDialled(), ElementsAre("s0", "s1", "s2", "s2"));
}

}  // namespace
}  // namespace nightjar::testing
