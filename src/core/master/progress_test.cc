#include <gmock/gmock.h>

#include <climits>
#include <csignal>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// A job in which attempts can be made to spend time on one step, or on one write.
class StallingCluster : public RunningCluster {
 public:
  explicit StallingCluster(FakeShape shape = {}) : RunningCluster(shape) {
    edit = [this](pb::Control& message) {
      if (message.has_worker_report()) EditWorker(*message.mutable_worker_report());
      if (message.has_server_report()) EditServer(*message.mutable_server_report());
      if (message.has_agent_report())
        message.mutable_agent_report()->set_disk_answered(disks_answer);
    };
  }

  bool disks_answer = false;  // The agents' trials.
  bool awaits_input = false;  // In long steps.
  bool idles = false;         // Likewise.

  // One that is past its first steps.
  void UseCustomWorker() {
    setup.job.set_custom_worker(true);
    edit = [stall = edit](pb::Control& message) {
      stall(message);
      if (message.has_worker_report()) message.mutable_worker_report()->set_warmed_up(true);
    };
    StartMaster();
  }

  // The next step of the task takes this long, in whichever attempt tries it.
  void LongStep(TaskIndex task, Duration length) { steps_[task] = {length, tasks[task].steps}; }
  // Only in so many attempts.
  void Hang(TaskIndex task, int attempts = 1) { steps_[task] = {1h, tasks[task].steps, attempts}; }
  void HangDisk(ServerId server) { disks_[server] = {Server(server).attempt(), now}; }
  void HealDisks() { disks_.clear(); }
  bool AllStepsDone() const { return steps_.empty(); }
  Duration TimeToReplace(uint32_t total) {
    return RunUntil([&] { return Replaced() >= total; });
  }

 private:
  struct Step {
    Duration length;
    uint64_t number;
    int attempts_left = INT_MAX;
    AttemptNumber attempt = 0;
    Time began{};
  };

  void EditWorker(pb::WorkerReport& report) {
    const auto found = steps_.find(report.task());
    if (found == steps_.end()) return;
    Step& step = found->second;
    if (step.attempt != report.attempt()) {
      if (step.attempts_left-- == 0) step.length = 0s;
      step.attempt = report.attempt();
      step.began = now;
    }
    if (now - step.began >= step.length) return void(steps_.erase(found));
    report.set_saved_steps(step.number);
    report.set_unaided_ms(ToMilliseconds(now - step.began));
    report.set_awaits_input(awaits_input);
    if (idles) report.set_idle_ms(report.unaided_ms());
  }

  void EditServer(pb::ServerReport& report) {
    for (const auto& [task, step] : steps_) {
      pb::Silence& silence = *report.add_silent_tasks();
      silence.set_id(task);
      silence.set_attempt(step.attempt);
      silence.set_ms(ToMilliseconds(now - step.began));
    }
    for (pb::ReplicaReport& replica : *report.mutable_replicas()) {
      for (const pb::Member& member : Config(replica.shard()).in_sync()) {
        if (disks_.contains(member.server())) *replica.add_lagging() = member;
      }
    }
    const auto disk = disks_.find(report.member().server());
    if (disk != disks_.end() && disk->second.first == report.member().attempt()) {
      report.set_disk_wait_ms(ToMilliseconds(now - disk->second.second));
    }
  }

  std::map<TaskIndex, Step> steps_;
  std::map<ServerId, std::pair<AttemptNumber, Time>> disks_;
};

TEST(Progress, EachHangOfATaskCostsTheSame) {
  StallingCluster cluster;
  for (uint32_t round = 1; round <= 3; ++round) {
    cluster.Hang(1);
    EXPECT_LT(cluster.TimeToReplace(round), 7s);
    cluster.Run(3s);
  }
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::HUNG), 3);
}

TEST(Progress, HangsDoNotAddUpOverStepsThatLeaveTheCursorWhereItWas) {
  StallingCluster cluster;
  cluster.edit = [stall = cluster.edit](pb::Control& message) {
    stall(message);
    if (message.has_worker_report()) message.mutable_worker_report()->set_saved_record(7);
  };
  for (uint32_t round = 1; round <= 5; ++round) {
    cluster.Hang(1);
    EXPECT_LT(cluster.TimeToReplace(round), 7s);
    cluster.Run(3s);
  }
}

TEST(Progress, TimeoutsFailAJobThoughEachSuccessorFirstSavesOtherStepsOnTheSameBatch) {
  for (const uint32_t timeout_ms : {0, 70'000}) {
    StallingCluster cluster;
    cluster.setup.job.set_step_timeout_ms(timeout_ms);
    cluster.UseCustomWorker();
    cluster.edit = [stall = cluster.edit](pb::Control& message) {
      stall(message);
      if (!message.has_worker_report()) return;
      message.mutable_worker_report()->set_saved_split(0);
      message.mutable_worker_report()->set_saved_record(7);
    };
    cluster.Run(2s);
    const auto failed = [&] { return cluster.stored->summary().state() == pb::JobStatus::FAILED; };
    int tries = 0;
    for (bool done = false; !done && !failed() && tries < 10; ++tries) {
      const AttemptNumber attempt = cluster.Running(kWorker, 1);
      cluster.LongStep(1, 60s);
      cluster.RunUntil(
          [&] {
            return failed() || cluster.AllStepsDone() || cluster.Running(kWorker, 1) != attempt;
          },
          100s);
      done = cluster.AllStepsDone();
      cluster.LongStep(1, 0s);
      cluster.Run(3s);
    }
    EXPECT_EQ(tries, timeout_ms == 0 ? 5 : 1);
    EXPECT_EQ(failed(), timeout_ms == 0);
  }
}

TEST(Progress, SuccessorsThatHangTooGoWithinThePromise) {
  for (const uint32_t workers : {1, 4}) {
    StallingCluster cluster({.workers = workers});
    cluster.Hang(0, /*attempts=*/3);
    for (uint32_t round = 1; round <= 3; ++round) EXPECT_LT(cluster.TimeToReplace(round), 17s);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }), 2s);
  }
}

TEST(Progress, HangsInARowShareOneDeadline) {
  StallingCluster cluster;
  cluster.Hang(0, /*attempts=*/3);
  for (uint32_t round = 1; round <= 3; ++round) EXPECT_LT(cluster.TimeToReplace(round), 9s);
}

TEST(Progress, LateReportsDoNotExtendThatDeadline) {
  StallingCluster cluster;
  cluster.Worker(1).muted = true;
  cluster.Run(3s);
  cluster.Worker(1).muted = false;
  cluster.Hang(0, /*attempts=*/3);
  EXPECT_LT(cluster.TimeToReplace(2), 22s);
  EXPECT_LT(cluster.TimeToReplace(3), 6s);
}

TEST(Progress, AHangAtTheEndOfALongRepairGetsOnlyTheShortLimit) {
  RunningCluster cluster;
  cluster.joiners_catch_up = false;
  cluster.edit = [&, began = cluster.now + 19s](pb::Control& message) {
    if (message.has_worker_report()) message.mutable_worker_report()->set_saved_steps(0);
    if (message.server_report().member() != cluster.Config(0).joining().at(0)) return;
    message.mutable_server_report()->set_load_wait_ms(
        ToMilliseconds(std::max(cluster.now, began) - began));
  };
  const auto edit = std::exchange(cluster.edit, nullptr);
  for (const ServerId id : {1, 2}) cluster.Exit(cluster.Server(id), SIGKILL);
  cluster.RunUntil([&] { return cluster.Config(0).joining_size() == 2; });
  cluster.edit = edit;
  cluster.Run(23s);
  EXPECT_EQ(cluster.Replaced(), 2);
  cluster.Run(3s);
  EXPECT_EQ(cluster.Replaced(), 3);
}

TEST(Progress, AnOutageOfStorageIsNotTakenForUsualWork) {
  StallingCluster cluster({.workers = 8, .machines = 20});
  cluster.awaits_input = true;
  for (TaskIndex task = 0; task < 8; ++task) cluster.LongStep(task, 14s);
  for (ServerId id = 0; id < 4; ++id) cluster.HangDisk(id);
  cluster.Run(14s);
  cluster.HealDisks();
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.Hang(1);
  EXPECT_LT(cluster.TimeToReplace(1), 7s);
  cluster.Run(3s);
  cluster.HangDisk(2);
  EXPECT_LT(cluster.TimeToReplace(2), 7s);
}

TEST(Progress, StorageThatIsOftenSlowEarnsPatienceWithinThePromise) {
  StallingCluster cluster({.workers = 8, .machines = 20});
  cluster.awaits_input = true;
  for (int round = 0; round < 2; ++round) {
    for (TaskIndex task = 0; task < 8; ++task) cluster.LongStep(task, 14s);
    cluster.Run(17s);
  }
  cluster.LongStep(1, 12s);
  cluster.Run(15s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.Hang(1);
  EXPECT_LT(cluster.TimeToReplace(1), 17s);
}

TEST(Progress, AStepOfAnyLengthGetsThroughAfterAFewTries) {
  StallingCluster cluster;
  cluster.LongStep(1, 7min);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }, 10min), 10min);
  EXPECT_EQ(cluster.Running(kWorker, 1), 5);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::MOVED), 1);  // Its neighbour.
  EXPECT_EQ(cluster.Replaced(), 5);
}

TEST(Progress, LongStepsGetThroughAndAreThenExpectedOfAnyTask) {
  StallingCluster cluster;
  for (const TaskIndex task : {1, 1, 2}) {
    cluster.LongStep(task, 60s);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }, 100s), 100s);
    cluster.Run(30s);
  }
  EXPECT_EQ(cluster.Running(kWorker, 1), 4);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::MOVED), 1);  // Its neighbour.
  EXPECT_EQ(cluster.Replaced(), 4);
}

TEST(Progress, OnlyAWorkerThatComputesGetsTwiceOneLongStep) {
  for (const bool idle : {false, true}) {
    StallingCluster cluster;
    cluster.LongStep(1, 60s);
    cluster.RunUntil([&] { return cluster.AllStepsDone(); }, 200s);
    cluster.Run(10s);
    cluster.idles = idle;
    cluster.LongStep(2, 60s);
    cluster.Run(25s);
    EXPECT_EQ(cluster.Running(kWorker, 2), idle ? 2 : 1);
  }
}

TEST(Progress, ANewMasterLetsAStepRunUpToItsTimeout) {
  StallingCluster cluster;
  cluster.UseCustomWorker();
  cluster.LongStep(1, 19s);
  cluster.Run(8s);
  cluster.StartMaster();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }), 13s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Progress, AnEarlierFaultDoesNotShortenTheStepAfterAnOrdinaryWait) {
  StallingCluster cluster;
  cluster.UseCustomWorker();
  cluster.Exit(cluster.Worker(0), SIGKILL);
  cluster.Run(10s);
  cluster.edit = [stall = cluster.edit](pb::Control& message) {
    stall(message);
    if (message.has_worker_report()) message.mutable_worker_report()->set_saved_steps(0);
  };
  cluster.Run(12s);
  cluster.LongStep(1, 17s);
  cluster.Run(20s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Progress, WhenAllStallAlikeOnlyOneIsTried) {
  StallingCluster cluster({.workers = 8, .machines = 20});
  for (TaskIndex task = 0; task < 8; ++task) cluster.LongStep(task, 1h);
  cluster.Run(14s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.Run(200s);
  EXPECT_EQ(cluster.Replaced(), 4);
  EXPECT_EQ(cluster.Running(kWorker, 0), 5);
}

TEST(Progress, WhenThatHelpsTheOthersFollowWithinThePromise) {
  StallingCluster cluster({.workers = 30, .machines = 70});
  for (TaskIndex task = 0; task < 30; ++task) cluster.Hang(task);
  EXPECT_LT(cluster.TimeToReplace(30), 22s);
}

TEST(Progress, TheyAlsoFollowIfItsSuccessorCanOnlyWaitForThem) {
  StallingCluster cluster({.workers = 8, .machines = 20});
  for (TaskIndex task = 0; task < 8; ++task) cluster.LongStep(task, 1h);
  const Duration first = cluster.TimeToReplace(1);
  cluster.edit = [&, stall = cluster.edit, began = cluster.now](pb::Control& message) {
    stall(message);
    if (message.has_server_report()) message.mutable_server_report()->clear_silent_tasks();
    if (message.worker_report().attempt() < 2) return;
    pb::WorkerReport& report = *message.mutable_worker_report();
    report.clear_unaided_ms();
    report.set_waiting(true);
    report.set_waited_ms(ToMilliseconds(cluster.now - began));
  };
  EXPECT_LT(cluster.TimeToReplace(8), 25s - first);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::HUNG), 8);
}

TEST(Progress, TwoHungDisksGoTogether) {
  StallingCluster cluster;
  cluster.HangDisk(0);
  cluster.HangDisk(1);
  EXPECT_LT(cluster.TimeToReplace(2), 6s);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Config(0).in_sync_size() == 3; }), 3s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::DISK_FAILED), 2);
}

constexpr FakeShape kNoSpareMachine{.machines = 4, .cores = 2};

TEST(Progress, TwoNeededDisksGetOneFaultForTheirFirstSlowWrite) {
  StallingCluster cluster(kNoSpareMachine);
  cluster.HangDisk(0);
  cluster.HangDisk(1);
  cluster.Run(9s);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_LT(cluster.TimeToReplace(2), 3s);
}

TEST(Progress, TwoNeededServersThatHangOnWorkingDisksGetNoMoreTime) {
  StallingCluster cluster(kNoSpareMachine);
  cluster.disks_answer = true;
  cluster.HangDisk(0);
  cluster.HangDisk(1);
  EXPECT_LT(cluster.TimeToReplace(2), 7s);
}

TEST(Progress, ASlowDiskThatHasBeenIdleCannotStandInForAnother) {
  StallingCluster cluster(kNoSpareMachine);
  cluster.edit = [stall = cluster.edit](pb::Control& message) {
    stall(message);
    if (message.has_server_report() && message.server_report().member().server() < 2)
      message.mutable_server_report()->set_since_slow_write_ms(20'000);
  };
  cluster.disks_answer = true;  // To a trial that began during an earlier write.
  cluster.HangDisk(0);
  cluster.Run(9s);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_LT(cluster.TimeToReplace(1), 3s);
}

TEST(Progress, WhenAllWritesHangOnDisksThatAnswerEvenTheLastReplicasGo) {
  StallingCluster cluster;
  cluster.disks_answer = true;
  for (ServerId id = 0; id < 4; ++id) cluster.HangDisk(id);
  EXPECT_LT(cluster.TimeToReplace(4), 7s);
}

TEST(Progress, APauseOfEveryDiskIsWaitedOut) {
  StallingCluster cluster;
  for (ServerId id = 0; id < 4; ++id) cluster.HangDisk(id);
  cluster.Run(12s);
  cluster.disks_answer = true;
  cluster.Run(1500ms);
  cluster.HealDisks();
  cluster.Run(30s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Progress, AServerThatHangsWhileItLoadsGoesWithinThePromise) {
  RunningCluster cluster;
  cluster.edit = [&, began = cluster.now](pb::Control& message) {
    const pb::Member& member = message.server_report().member();
    if (member.server() != 1 || member.attempt() != 2) return;
    message.mutable_server_report()->set_load_wait_ms(ToMilliseconds(cluster.now - began));
  };
  cluster.Exit(cluster.Server(1), SIGKILL);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kServer, 1) == 3; }), 17s);
}

TEST(Progress, LoadsThatHangWhileCommitsWaitGoWithinOneFault) {
  RunningCluster cluster({.servers = 2});
  cluster.joiners_catch_up = false;
  std::map<AttemptNumber, Time> began;
  cluster.edit = [&](pb::Control& message) {
    const pb::Member& member = message.server_report().member();
    if (member.server() != 1) return;
    const Time since = began.try_emplace(member.attempt(), cluster.now).first->second;
    message.mutable_server_report()->set_load_wait_ms(ToMilliseconds(cluster.now - since));
  };
  cluster.Exit(cluster.Server(1), SIGKILL);
  for (const AttemptNumber next : {3, 4}) {
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kServer, 1) == next; }), 9s);
  }
}

TEST(Progress, ALoadThatShowsProgressMayTakeAnyTime) {
  RunningCluster cluster({.servers = 2});
  cluster.joiners_catch_up = false;
  cluster.edit = [&, began = cluster.now](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      if (replica.state() != pb::ReplicaReport::PRIMARY) {
        replica.set_state(pb::ReplicaReport::LOADING);
        continue;
      }
      for (const pb::Member& member : cluster.Config(replica.shard()).joining()) {
        pb::CatchUp& joiner = *replica.add_catch_up();
        *joiner.mutable_member() = member;
        joiner.set_phase(pb::CatchUp::LOADING);
        joiner.set_idle_ms(ToMilliseconds(cluster.now - began));
      }
    }
  };
  cluster.Exit(cluster.Server(1), SIGKILL);
  cluster.Run(200s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Progress, LongScoringIsCutOffThreeTimesHoweverManyTasksCouldTryIt) {
  FakeCluster cluster({.workers = 8, .machines = 20, .splits = 100, .eval_splits = 1});
  cluster.StartMaster();
  cluster.edit = [&](pb::Control& message) {
    if (message.has_eval_result()) message.Clear();
    if (message.worker_report().done()) message.mutable_worker_report()->set_unaided_ms(3'600'000);
  };
  cluster.Run(100s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::HUNG), 3);
}

TEST(Progress, ScoringThatTimesOutFailsTheJobHoweverManyTasksCouldTryIt) {
  FakeCluster cluster({.workers = 8, .machines = 20, .splits = 100, .eval_splits = 1});
  cluster.setup.job.set_custom_worker(true);
  cluster.StartMaster();
  cluster.edit = [&](pb::Control& message) {
    if (message.has_eval_result()) message.Clear();
    if (message.worker_report().done()) message.mutable_worker_report()->set_unaided_ms(3'600'000);
    if (!message.has_worker_report()) return;
    message.mutable_worker_report()->set_warmed_up(true);
    message.mutable_worker_report()->set_start_ms(0);
  };
  cluster.Run(200s);
  EXPECT_EQ(cluster.stored->summary().replaced_by_cause(pb::Replacement::HUNG), 4);
  EXPECT_THAT(cluster.stored->summary().explanation(), testing::HasSubstr("--step-timeout"));
}

// Eight tasks have some splits to score, and the first `hangs` tries never end.
class ScoringCluster : public FakeCluster {
 public:
  explicit ScoringCluster(int hangs, uint32_t splits = 3, bool custom_worker = false)
      : FakeCluster({.workers = 8, .machines = 20, .splits = 100, .eval_splits = splits}) {
    setup.job.set_custom_worker(custom_worker);
    StartMaster();
    edit = [hangs, this](pb::Control& message) mutable {
      if (message.has_eval_result() && hangs-- > 0) {
        began_ = began_.value_or(now);
        message.Clear();
      }
      if (began_ && message.worker_report().done())
        message.mutable_worker_report()->set_unaided_ms(ToMilliseconds(now - *began_));
    };
    RunUntil([this] { return began_.has_value(); });
  }

 private:
  std::optional<Time> began_;
};

TEST(Progress, HungScorersGoOnceAnotherTaskHasScoredTheFirstOnesSplit) {
  ScoringCluster cluster(3);
  EXPECT_LT(cluster.RunUntil([&] { return !cluster.publications.empty(); }, 2min), 25s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::HUNG), 3);
}

TEST(Progress, OnlyOneSplitIsTriedAgainWhileNoneCanBeScored) {
  ScoringCluster cluster(INT_MAX);
  cluster.Run(100s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::HUNG), 3);
}

// The fake workers never warm up, like those of tasks with under three steps.
TEST(Progress, CustomScorersThatHangBeforeTheyHaveWarmedUpGoWithinThePromise) {
  for (const uint32_t hangs : {1, 3, 7}) {
    ScoringCluster cluster(static_cast<int>(hangs), hangs, /*custom_worker=*/true);
    EXPECT_LT(cluster.RunUntil([&] { return !cluster.publications.empty(); }, 2min), 25s) << hangs;
    EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::HUNG), hangs);
  }
}

TEST(Progress, ASplitThatIsSlowToStartIsCutOffOnceHoweverManyTasksCouldTryIt) {
  ScoringCluster cluster(INT_MAX, 1, /*custom_worker=*/true);
  cluster.Run(150s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::HUNG), 1);
}

// A job that has trained, and whose exports each take `length` in the server that makes them.
class ExportingCluster : public FakeCluster {
 public:
  ExportingCluster(uint32_t servers, Duration length, bool shows_progress = false)
      : FakeCluster({.servers = servers, .splits = 100}) {
    edit = [=, this](pb::Control& message) {
      if (!message.has_server_report()) return;
      const pb::Member& member = message.server_report().member();
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        const std::tuple key(replica.shard(), member.server(), member.attempt());
        // An export goes on when the lead has passed to another server.
        if ((!replica.has_exported() && !began_.contains(key)) || !is_slow(replica.shard()))
          continue;
        const Duration lasted = now - began_.try_emplace(key, now).first->second;
        if (lasted >= length) continue;
        replica.clear_exported();
        replica.set_export_wait_ms(shows_progress ? 0 : ToMilliseconds(lasted));
      }
    };
    RunUntil([this] { return stored->summary().state() == pb::JobStatus::EXPORTING; });
  }

  Duration TimeToPublish() {
    return RunUntil([this] { return !publications.empty(); }, 10min);
  }

  std::function<bool(ShardId)> is_slow = [](ShardId) { return true; };

 private:
  std::map<std::tuple<uint32_t, uint32_t, uint32_t>, Time> began_;
};

TEST(Progress, AServerThatLeadsEveryShardAndHangsInItsExportIsNamedAndReplaced) {
  ExportingCluster cluster(2, 1h);
  cluster.Exit(cluster.Server(1), SIGKILL);
  cluster.Run(4s);
  EXPECT_THAT(cluster.Status().explanation(), testing::HasSubstr("is exporting shard 0"));
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kServer, 0) == 2; }), 5s);
  cluster.is_slow = [](ShardId) { return false; };
  EXPECT_LT(cluster.TimeToPublish(), 2s);
}

TEST(Progress, ASecondExportThatHangsCostsNoMoreThanTheFirst) {
  ExportingCluster cluster(4, 1h);
  cluster.is_slow = [&](ShardId shard) { return shard == 2 && cluster.Replaced() < 2; };
  for (const uint32_t hangs : {1, 2}) {
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Replaced() == hangs; }), 9s);
  }
  EXPECT_LT(cluster.TimeToPublish(), 2s);
}

TEST(Progress, AnExportThatShowsProgressMayTakeAnyTime) {
  ExportingCluster cluster(4, 5min, /*shows_progress=*/true);
  cluster.is_slow = [](ShardId shard) { return shard == 2; };
  EXPECT_LT(cluster.TimeToPublish(), 302s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Progress, AnExportThatShowsNoneGetsThroughAfterAFewTries) {
  ExportingCluster cluster(4, 100s);
  cluster.is_slow = [](ShardId shard) { return shard == 2; };
  EXPECT_LT(cluster.TimeToPublish(), 140s);
  EXPECT_EQ(cluster.Replaced(), 3);
}

TEST(Progress, WhenNoExportGetsAnywhereOnlyAFewAreTried) {
  ExportingCluster cluster(8, 1h);
  cluster.Run(14s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.Run(140s);
  EXPECT_EQ(cluster.Replaced(), 3);
}

TEST(Progress, AJoinerThatGetsNowhereIsNamedAndThenReplaced) {
  RunningCluster cluster;
  cluster.joiners_catch_up = false;
  cluster.edit = [&, began = cluster.now](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      for (const pb::Member& member : cluster.Config(replica.shard()).joining()) {
        pb::CatchUp& joiner = *replica.add_catch_up();
        *joiner.mutable_member() = member;
        joiner.set_phase(pb::CatchUp::SNAPSHOT);
        joiner.set_bytes_left(39'999'999);
        joiner.set_idle_ms(member.attempt() == 2 ? ToMilliseconds(cluster.now - began) : 0);
      }
    }
  };
  cluster.Exit(cluster.Server(1), SIGKILL);
  cluster.Run(10s);
  EXPECT_THAT(cluster.Status().short_shards(0),
              testing::MatchesRegex("shard 0 has 2 of 3 copies: server 1 on .* 39 MiB to go"));
  cluster.Run(60s);
  EXPECT_EQ(cluster.Running(kServer, 1), 3);
}

}  // namespace
}  // namespace nightjar
