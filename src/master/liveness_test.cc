#include <gmock/gmock.h>

#include <csignal>

#include "master/fake_cluster.h"
#include "master/state/cluster.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

Duration TimeToReplace(FakeCluster& cluster, FakeCluster::Role role, uint32_t id) {
  const AttemptNumber before = AttemptIn(*cluster.stored, {role, id}).number();
  return cluster.RunUntil([&] { return cluster.Running(role, id) > before; });
}

void Pause(FakeCluster& cluster, size_t machine, Duration duration) {
  cluster.Freeze(machine);
  cluster.Run(duration);
  cluster.Freeze(machine, false);
  cluster.Run(1s);
}

TEST(Liveness, PreemptionIsRepairedAtOnceAndSpendsNoBudget) {
  RunningCluster cluster;
  for (int round = 0; round < 20; ++round) {
    cluster.tasks[1].steps = 0;
    cluster.Exit(cluster.Worker(1), round % 2 == 0 ? SIGKILL : SIGTERM);
    EXPECT_LT(TimeToReplace(cluster, kWorker, 1), 100ms);
  }
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::KILLED), 20);
}

TEST(Liveness, CrashesFailTheJobOnlyWithoutProgress) {
  RunningCluster cluster;
  for (int round = 0; round < 10; ++round) {
    cluster.Exit(cluster.Worker(1), SIGSEGV);
    cluster.Run(1s);
  }
  EXPECT_EQ(cluster.Status().state(), pb::JobStatus::RUNNING);
  cluster.RunUntil([&] {
    cluster.tasks[1].steps = 0;
    if (auto* worker = cluster.Find(kWorker, 1)) cluster.Exit(*worker, 0, 3, "bad matrix\n");
    return cluster.master->outcome().has_value();
  });
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("exited with code 3: bad matrix"));
}

TEST(Liveness, StepsWhileSeekingAreNoProgress) {
  RunningCluster cluster;
  cluster.edit = [](pb::Control& message) {
    if (!message.has_worker_report()) return;
    message.mutable_worker_report()->set_seeking_steps(message.worker_report().saved_steps());
  };
  for (int round = 0; round < 4; ++round) {
    cluster.Exit(cluster.Worker(1), SIGSEGV);
    cluster.Run(1s);
  }
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("4 times without progress"));
}

TEST(Liveness, RunningOutOfMemoryIsNoPreemption) {
  RunningCluster cluster;
  cluster.RunUntil([&] {
    if (auto* server = cluster.Find(kServer, 1)) {
      server->kernel.set_out_of_memory(true);
      cluster.Exit(*server, SIGKILL);
    }
    return cluster.master->outcome().has_value();
  });
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("server 1 failed 7 times"));
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("out of memory"));
}

TEST(Liveness, StoppedProcessGoesWithinASecondAndAHalf) {
  RunningCluster cluster;
  cluster.Worker(2).kernel.set_state(pb::ProcessReport::STOPPED);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 2), 1500ms);
}

TEST(Liveness, ThrottledProcessStays) {
  RunningCluster cluster;
  for (int round = 0; round < 200; ++round) {
    cluster.Worker(2).kernel.set_state(pb::ProcessReport::STOPPED);
    cluster.Run(90ms);
    cluster.Worker(2).kernel.set_state(pb::ProcessReport::RUNNING);
    cluster.Run(30ms);
  }
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Liveness, FrozenMachineGoesWithinTwoSecondsAndItsZombieIsStopped) {
  for (const auto role : {kWorker, kServer}) {
    RunningCluster cluster;
    const size_t machine = cluster.Find(role, 2)->machine;
    cluster.Freeze(machine);
    EXPECT_LT(TimeToReplace(cluster, role, 2), 2s);
    cluster.Run(40s);
    cluster.Freeze(machine, false);
    cluster.Run(1s);
    EXPECT_EQ(cluster.processes.size(), 8);
    EXPECT_EQ(cluster.Replaced(), 1);
  }
}

TEST(Liveness, ProcessThatItsAgentSeesRunningGetsPatience) {
  RunningCluster cluster;
  cluster.Worker(0).muted = true;
  cluster.Run(4s);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_THAT(cluster.Status().explanation(), testing::MatchesRegex("task 0 on .* silent for . s"));
  EXPECT_LT(TimeToReplace(cluster, kWorker, 0), 3s);
}

TEST(Liveness, PausedOrStarvedMasterReplacesNobody) {
  RunningCluster cluster({.workers = 40, .machines = 50});
  for (const Duration pause : {10000ms, 300ms, 700ms, 1500ms, 3000ms}) {
    for (int round = 0; round < 3; ++round) {
      cluster.master_paused = true;
      cluster.Run(pause);
      cluster.master_paused = false;
      cluster.Run(FakeCluster::kStep);
    }
  }
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Liveness, MasterThatHearsNobodySuspectsItself) {
  RunningCluster cluster;
  for (size_t id = 0; id < cluster.machines.size(); ++id) cluster.Freeze(id);
  cluster.Run(60s);
  for (size_t id = 0; id < cluster.machines.size(); ++id) cluster.Freeze(id, false);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Liveness, LateReportsRaisePatienceButAnAbsentSpareDoesNot) {
  RunningCluster cluster;
  Pause(cluster, 9, 10s);
  cluster.Freeze(cluster.Worker(0).machine);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 0), 2s);
  for (const Duration duration : {1000ms, 1500ms, 2500ms, 4000ms}) {
    Pause(cluster, cluster.Worker(1).machine, duration);
  }
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Liveness, OneLateMachineAmongManyDelaysOnlyItsOwnVerdict) {
  RunningCluster cluster({.workers = 40, .machines = 50});
  for (const Duration duration : {1000ms, 1500ms, 2500ms, 4000ms}) {
    Pause(cluster, cluster.Worker(1).machine, duration);
  }
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.Freeze(cluster.Worker(0).machine);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 0), 2s);
}

TEST(Liveness, TwoLateMachinesWinPatienceForAll) {
  RunningCluster cluster({.workers = 40, .machines = 50});
  for (const Duration duration : {1000ms, 1500ms, 2500ms}) {
    for (const TaskIndex task : {1, 2}) Pause(cluster, cluster.Worker(task).machine, duration);
  }
  Pause(cluster, cluster.Worker(0).machine, 2500ms);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Liveness, ANewMasterOfManyMachinesWaitsForSlowFirstPackets) {
  RunningCluster cluster({.workers = 400, .machines = 410});
  // It goes on training, so no read waits for it.
  cluster.edit = [](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::Silence& task : *message.mutable_server_report()->mutable_silent_tasks()) {
      task.set_early(true);
    }
  };
  cluster.StartMaster();
  Pause(cluster, cluster.Worker(0).machine, 8s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.Freeze(cluster.Worker(1).machine);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 1), 2s);
}

TEST(Liveness, AMachineThatNoServerMissesGoesEarlyOnlyTogetherWithAnother) {
  RunningCluster cluster;
  cluster.edit = [](pb::Control& message) {
    if (!message.has_server_report()) return;
    auto& tasks = *message.mutable_server_report()->mutable_silent_tasks();
    tasks.erase(std::remove_if(tasks.begin(), tasks.end(),
                               [](const pb::Silence& task) { return task.id() != 0; }),
                tasks.end());
  };
  for (const TaskIndex task : {0, 1}) cluster.Freeze(cluster.Worker(task).machine);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 1), 2s);
  cluster.Run(1s);
  cluster.Freeze(cluster.Worker(2).machine);
  EXPECT_GT(TimeToReplace(cluster, kWorker, 2), 3s);
}

TEST(Liveness, AFifthOfTheMachinesVanishWithNoSpares) {
  RunningCluster cluster({.workers = 40, .servers = 5, .machines = 45});
  cluster.Freeze(cluster.Server(0).machine);
  for (TaskIndex id = 0; id < 8; ++id) cluster.Freeze(cluster.Worker(id).machine);
  const auto repaired = [&] {
    return std::ranges::count(cluster.processes, AttemptNumber(2),
                              &FakeCluster::Process::attempt) == 9;
  };
  EXPECT_LT(cluster.RunUntil(repaired), 5s);
  cluster.Run(20s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::MACHINE_LOST), 9);
}

TEST(Links, WorkerThatAloneMissesAServerMoves) {
  RunningCluster cluster;
  const size_t machine = cluster.Worker(1).machine;
  cluster.Cut(cluster.Worker(1), 2);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 1), 2500ms);
  EXPECT_NE(cluster.Worker(1).machine, machine);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Links, ServerThatMostWorkersMissMoves) {
  RunningCluster cluster;
  for (TaskIndex id = 0; id < 4; ++id) cluster.Cut(cluster.Worker(id), 2);
  EXPECT_LT(TimeToReplace(cluster, kServer, 2), 2500ms);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Links, ServerWithMostBrokenLinksMoves) {
  RunningCluster cluster;
  for (const ServerId peer : {0, 1, 3}) cluster.Cut(cluster.Server(peer), 2);
  EXPECT_LT(TimeToReplace(cluster, kServer, 2), 2500ms);
  EXPECT_EQ(cluster.Replaced(), 1);
}

}  // namespace
}  // namespace nightjar
