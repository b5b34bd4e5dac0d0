#include <gmock/gmock.h>

#include <climits>
#include <csignal>

#include "master/fake_cluster.h"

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
  }

  void EditServer(pb::ServerReport& report) {
    for (const auto& [task, step] : steps_) {
      pb::Silence& silence = *report.add_silent_tasks();
      silence.set_id(task);
      silence.set_attempt(step.attempt);
      silence.set_ms(ToMilliseconds(now - step.began));
    }
    for (pb::CopyReport& copy : *report.mutable_copies()) {
      for (const pb::Member& member : Config(copy.shard()).in_sync()) {
        if (disks_.contains(member.server())) *copy.add_lagging() = member;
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

TEST(Progress, SuccessorsThatHangTooGoWithinThePromise) {
  for (const uint32_t workers : {1, 4}) {
    StallingCluster cluster({.workers = workers});
    cluster.Hang(0, /*attempts=*/3);
    for (uint32_t round = 1; round <= 3; ++round) EXPECT_LT(cluster.TimeToReplace(round), 17s);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }), 2s);
  }
}

TEST(Progress, AStepOfAnyLengthGetsThroughAfterAFewTries) {
  StallingCluster cluster;
  cluster.LongStep(1, 7min);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }, 10min), 10min);
  EXPECT_EQ(cluster.Replaced(), 4);
}

TEST(Progress, LongStepsGetThroughAndAreThenExpectedOfAnyTask) {
  StallingCluster cluster;
  for (const TaskIndex task : {1, 1, 2}) {
    cluster.LongStep(task, 60s);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }, 100s), 100s);
    cluster.Run(30s);
  }
  EXPECT_EQ(cluster.Replaced(), 3);
}

TEST(Progress, ANewMasterStillGivesASuccessorMoreTime) {
  StallingCluster cluster;
  cluster.LongStep(1, 14s);
  cluster.TimeToReplace(1);
  cluster.StartMaster();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.AllStepsDone(); }), 16s);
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

TEST(Progress, AJoinerThatGetsNowhereIsNamedAndThenReplaced) {
  RunningCluster cluster;
  cluster.joiners_catch_up = false;
  cluster.edit = [&, began = cluster.now](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::CopyReport& copy : *message.mutable_server_report()->mutable_copies()) {
      for (const pb::Member& member : cluster.Config(copy.shard()).joining()) {
        pb::CatchUp& joiner = *copy.add_catch_up();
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
