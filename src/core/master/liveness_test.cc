#include <gmock/gmock.h>

#include <csignal>

#include "core/master/fake_cluster.h"
#include "core/master/state/cluster.h"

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

TEST(Liveness, StepsThatLeaveTheCursorWhereItWasAreNoProgress) {
  RunningCluster cluster;
  cluster.tasks[1].speed = 0;
  cluster.edit = [](pb::Control& message) {
    if (message.has_worker_report()) message.mutable_worker_report()->set_saved_record(7);
  };
  for (int round = 0; round < 4; ++round) {
    cluster.Run(1s);
    cluster.Exit(cluster.Worker(1), SIGSEGV);
  }
  cluster.Run(1s);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("4 times without progress"));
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

void StarveServer(FakeCluster& cluster, ServerId id) {
  cluster.RunUntil([&] {
    if (auto* server = cluster.Find(kServer, id)) {
      server->kernel.set_out_of_memory(true);
      cluster.Exit(*server, SIGKILL);
    }
    return cluster.master->outcome().has_value();
  });
}

TEST(Liveness, AServerThatItsShardsCanSpareNeverFailsTheJob) {
  RunningCluster cluster;
  StarveServer(cluster, 1);
  EXPECT_GT(cluster.Status().replaced_by_cause(pb::Replacement::CRASHED), 7);
  EXPECT_EQ(cluster.Status().state(), pb::JobStatus::RUNNING);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Whole(); }), 10s);
}

TEST(Liveness, RunningOutOfMemoryIsNoPreemption) {
  RunningCluster cluster({.replicas = 2});
  StarveServer(cluster, 1);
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

TEST(Liveness, AnAgentThatLostItsLinkWithAllTheOthersHasNotHungUp) {
  RunningCluster cluster;
  const size_t slow_to_dial = cluster.Worker(1).machine;
  for (auto& machine : cluster.machines) {
    cluster.master->OnClosed(cluster.now, std::exchange(machine.connection, 0));
  }
  cluster.machines[slow_to_dial].muted = true;
  cluster.Run(2s);
  cluster.machines[slow_to_dial].muted = false;
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Liveness, TheMastersOwnAgentHasNotHungUp) {
  RunningCluster cluster;
  auto& own = cluster.machines[cluster.Worker(1).machine];
  cluster.setup.agent = own.report.name();
  cluster.StartMaster();
  cluster.Run(5s);
  cluster.master->OnClosed(cluster.now, std::exchange(own.connection, 0));
  own.muted = true;
  cluster.Run(800ms);
  own.muted = false;
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Liveness, AMachineIsNotSilentWhileALargeFrameOfItsArrives) {
  RunningCluster cluster;
  auto& machine = cluster.machines[cluster.Worker(1).machine];
  machine.muted = true;
  pb::Control notice;
  notice.mutable_frame_under_way();
  for (int look = 0; look < 80; ++look) {
    cluster.Run(250ms);
    cluster.master->OnFrame(cluster.now, machine.connection, FrameType::kControl,
                            notice.SerializeAsString());
  }
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Replaced() == 1; }), 2s);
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

TEST(Liveness, AMachineThatHadJustReportedIsLostWithTheOthers) {
  FakeCluster cluster({.workers = 20, .machines = 30});
  cluster.setup.job.set_report_interval_ms(1000);
  for (FakeCluster::Task& task : cluster.tasks) task.speed = 0.001;
  cluster.StartMaster();
  cluster.Run(5s);
  const auto freeze_after_report = [&](TaskIndex task) {
    cluster.Worker(task).has_news = true;
    cluster.Run(2 * FakeCluster::kStep);
    cluster.Freeze(cluster.Worker(task).machine);
  };
  freeze_after_report(1);
  freeze_after_report(2);
  cluster.Run(900ms);
  freeze_after_report(3);
  cluster.Run(400ms);
  // This one is late for the head count, but by less than a second.
  cluster.Freeze(cluster.Worker(4).machine);
  cluster.Run(900ms);
  cluster.Freeze(cluster.Worker(4).machine, false);
  cluster.Run(500ms);
  EXPECT_EQ(cluster.Running(kWorker, 3), 2);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 3);
}

// Its workers' machines report every 9 s.
constexpr FakeShape kLarge = {.workers = 800, .servers = 16, .machines = 900};

class LargeCluster : public testing::Test, public RunningCluster {
 protected:
  LargeCluster() : RunningCluster(kLarge) {
    for (Task& task : tasks) task.speed = 0.001;
    FakeCluster::Run(10s);
  }

  double FramesPerSecond(Duration span) {
    frames_sent = frames_received = 0;
    FakeCluster::Run(span);
    return static_cast<double>(frames_sent + frames_received) / Seconds(span);
  }
};

TEST_F(LargeCluster, TheMasterHearsLittleWhateverTheWitnessesSay) {
  constexpr double kRegular = 1.05 * (kOtherReportsPerSecond + 2 * kLarge.servers);
  EXPECT_LT(FramesPerSecond(9s), kRegular);
  edit = [](pb::Control& message) {
    for (TaskIndex id = 0; id < kLarge.workers && message.has_server_report(); ++id) {
      message.mutable_server_report()->add_silent_tasks()->set_id(id);
    }
  };
  FramesPerSecond(1s);
  EXPECT_LT(FramesPerSecond(9s), kRegular + 2 * kRollCallsPerSecond);
  EXPECT_EQ(Replaced(), 0);
}

TEST_F(LargeCluster, VerdictsDoNotWaitForTheNextReport) {
  Freeze(Worker(1).machine);
  EXPECT_LT(TimeToReplace(*this, kWorker, 1), 2s);
  Worker(2).kernel.set_state(pb::ProcessReport::STOPPED);
  EXPECT_LT(TimeToReplace(*this, kWorker, 2), 2s);
  Freeze(Server(3).machine);
  EXPECT_LT(TimeToReplace(*this, kServer, 3), 2s);
  EXPECT_EQ(Replaced(), 3);
}

TEST_F(LargeCluster, AQueueThatBuildsUpAtTheMasterIsNobodysSilence) {
  // The servers' reports still come at nearly their usual interval.
  for (int step = 0; step < 600; ++step) {
    queue_delay += 10ms;
    FakeCluster::Run(50ms);
  }
  // They now miss a task, so the master asks for it, and the answer takes 6 s.
  edit = [](pb::Control& message) {
    if (!message.has_server_report()) return;
    pb::Silence& task = *message.mutable_server_report()->add_silent_tasks();
    task.set_attempt(1);
    task.set_ms(2000);
  };
  FakeCluster::Run(10s);
  EXPECT_EQ(Replaced(), 0);
}

TEST_F(LargeCluster, ALostServerCostsEachWorkerTwoMessages) {
  Exit(Server(3), SIGKILL);
  FramesPerSecond(3s);
  EXPECT_TRUE(Whole());
  EXPECT_LT(frames_sent, 2.2 * kLarge.workers);
}

TEST_F(LargeCluster, TheSearchWidensWhenHalfOfTheWorkersVanish) {
  for (TaskIndex id = 0; id < 400; ++id) Freeze(Worker(id).machine);
  EXPECT_LT(RunUntil([&] { return Replaced() == 400; }), 5s);
}

TEST(Liveness, AReportThatIsStillQueuedIsNotMissing) {
  RunningCluster cluster;
  // The queue grows so fast that a gap of a second looks like one of four.
  const size_t machine = cluster.Server(0).machine;
  for (int step = 0; step < 1000; ++step) {
    cluster.machines[machine].muted = step >= 100 && step < 200;
    cluster.queue_delay += 7500us;
    cluster.Run(FakeCluster::kStep);
  }
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Liveness, TheMastersOwnAgentProvesNothingAboutTheQueue) {
  RunningCluster cluster({.workers = 2, .servers = 3, .machines = 5, .reports_per_second = 1});
  cluster.setup.host = cluster.machines[cluster.Worker(0).machine].report.host();
  cluster.StartMaster();
  cluster.Run(10s);
  // The servers miss the task beside the master, so its agent is called again and again.
  cluster.edit = [](pb::Control& message) {
    if (!message.has_server_report()) return;
    pb::Silence& task = *message.mutable_server_report()->add_silent_tasks();
    task.set_attempt(1);
    task.set_ms(2000);
  };
  // Their reports fill a link that carries a tenth of them, and the other worker's wait behind.
  for (size_t step = 0; step < 4000; ++step) {
    for (ServerId id = 0; id < 3; ++id) cluster.Server(id).has_news = true;
    cluster.queue_delay += FakeCluster::kStep * 9 / 10;
    cluster.Run(FakeCluster::kStep);
    ASSERT_EQ(cluster.Replaced(), 0) << step;
  }
}

TEST(Liveness, AMachineThatCrashesEveryServerFailsNoJobWhileAnotherIsAway) {
  RunningCluster cluster({.workers = 1, .servers = 3, .machines = 3, .cores = 4});
  const size_t bad = cluster.Server(0).machine;
  const size_t away = cluster.Server(1).machine;
  const auto has_failed = [&] {
    for (ServerId id = 0; id < 3; ++id) {
      FakeCluster::Process* server = cluster.Find(kServer, id);
      if (server != nullptr && server->machine == bad) cluster.Exit(*server, SIGABRT);
    }
    return cluster.stored->summary().state() == pb::JobStatus::FAILED;
  };
  ASSERT_EQ(cluster.RunUntil(has_failed), Duration::max());
  cluster.Freeze(away);
  const Duration waited = cluster.RunUntil(has_failed, 6min);
  EXPECT_GT(waited, 290s) << cluster.stored->summary().explanation();
  EXPECT_LT(waited, 6min);
}

TEST(Liveness, ALaunchWhoseConfirmationIsStillQueuedHasNotFailed) {
  RunningCluster cluster;
  // The queue grows so slowly that no report is ever overdue.
  while (cluster.queue_delay < 20s) {
    cluster.queue_delay += FakeCluster::kStep / 4;
    cluster.Run(FakeCluster::kStep);
  }
  cluster.Exit(cluster.Worker(0), SIGKILL);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Liveness, ANewMasterWaitsForAsLongAsMachinesKeepArriving) {
  RunningCluster cluster({.workers = 40, .machines = 50});
  for (TaskIndex id = 0; id < 20; ++id) cluster.Freeze(cluster.Worker(id).machine);
  cluster.StartMaster();
  for (TaskIndex id = 1; id < 20; ++id) {
    cluster.Run(1s);
    cluster.Freeze(cluster.Worker(id).machine, false);
  }
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 0), 4s);
}

TEST(Liveness, MachinesThatRebootOneByOneDoNotExcuseThoseStillAway) {
  RunningCluster cluster({.workers = 40, .machines = 50});
  std::vector<size_t> lost;
  for (TaskIndex id = 0; id < 20; ++id)
    cluster.Freeze(lost.emplace_back(cluster.Worker(id).machine));
  cluster.StartMaster();
  for (size_t back = 1; back <= 12; ++back) {
    cluster.Run(1s);
    cluster.Reboot(lost[back]);
    cluster.Freeze(lost[back], false);
  }
  EXPECT_GT(cluster.Running(kWorker, 0), 1);
}

TEST(Liveness, ASuccessorAvoidsTheMachineThatDidNotAnswer) {
  RunningCluster cluster({.workers = 40, .machines = 50, .reports_per_second = 1});
  for (const Duration duration : {1000ms, 1500ms, 2500ms, 4000ms}) {
    Pause(cluster, cluster.Worker(1).machine, duration);
  }
  cluster.Freeze(cluster.Worker(0).machine);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 0), 2s);
}

TEST(Links, WorkerThatAloneMissesAServerMoves) {
  RunningCluster cluster;
  const size_t machine = cluster.Worker(1).machine;
  cluster.Cut(cluster.Worker(1), 2);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 1), 2500ms);
  EXPECT_NE(cluster.Worker(1).machine, machine);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Links, AWorkerThatIsCutOffMovesThoughOthersKeepTheShardBusy) {
  RunningCluster cluster;
  cluster.edit = [&, began = cluster.now](pb::Control& message) {
    if (message.worker_report().task() != 1 || message.worker_report().attempt() != 1) return;
    pb::ShardWait& wait = *message.mutable_worker_report()->add_shard_waits();
    wait.set_shard(2);
    wait.set_ms(ToMilliseconds(cluster.now - began));
  };
  cluster.Run(10s);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_LT(TimeToReplace(cluster, kWorker, 1), 4s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::UNREACHABLE), 1);
}

TEST(Links, ServerThatMostWorkersMissMoves) {
  RunningCluster cluster;
  for (TaskIndex id = 0; id < 4; ++id) cluster.Cut(cluster.Worker(id), 2);
  EXPECT_LT(TimeToReplace(cluster, kServer, 2), 2500ms);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Links, TheFirstPacketsToAJoinerMayTakeSeconds) {
  RunningCluster cluster;
  cluster.joiners_catch_up = false;
  cluster.Exit(cluster.Server(2), SIGKILL);
  cluster.Run(1s);
  cluster.Cut(cluster.Server(1), 2);
  cluster.Server(1).cut_at_first_contact = true;
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 1);
  EXPECT_LT(TimeToReplace(cluster, kServer, 2), 3500ms);
}

TEST(Links, SoMayThoseBetweenProcessesThatHaveLongBeenRunning) {
  for (const auto role : {kWorker, kServer}) {
    RunningCluster cluster;
    cluster.Cut(*cluster.Find(role, 1), 2);
    cluster.Find(role, 1)->cut_at_first_contact = true;
    cluster.Run(6s);
    EXPECT_EQ(cluster.Replaced(), 0);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Replaced() == 1; }), 2500ms);
  }
}

TEST(Links, ALinkThatNoCommitNeedsMayFalter) {
  RunningCluster cluster;
  cluster.joiners_catch_up = false;
  cluster.Exit(cluster.Server(2), SIGKILL);
  cluster.Run(1s);
  cluster.Cut(cluster.Server(1), 2);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 1);
  EXPECT_LT(TimeToReplace(cluster, kServer, 2), 3500ms);
}

// Server 1 hears nothing of server 2, whose packets go on arriving for `packets_for`.
void StallStream(FakeCluster& cluster, Duration packets_for) {
  cluster.edit = [packets_for](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::Silence& silence : *message.mutable_server_report()->mutable_silent_servers()) {
      silence.set_packets_for_ms(std::min(silence.ms(), ToMilliseconds(packets_for)));
    }
  };
  cluster.Cut(cluster.Server(1), 2);
}

TEST(Links, AStreamMayStallForSecondsWhilePacketsArrive) {
  RunningCluster cluster;
  StallStream(cluster, 1h);
  cluster.Run(6s);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Replaced() == 1; }), 2500ms);
}

TEST(Links, AStreamThatKeepsStallingIsGivenUp) {
  for (const bool soon : {true, false}) {
    RunningCluster cluster;
    StallStream(cluster, 1h);
    cluster.Run(5s);
    cluster.Server(1).cut_from.clear();
    cluster.Run(soon ? 1s : 40s);
    ASSERT_EQ(cluster.Replaced(), 0);
    StallStream(cluster, 1h);
    cluster.Run(3s);
    EXPECT_EQ(cluster.Replaced(), soon ? 1 : 0);
  }
}

TEST(Links, ACutIsTimedFromTheLastPacket) {
  RunningCluster cluster;
  StallStream(cluster, 2s);
  cluster.Run(3s);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Replaced() == 1; }), 1500ms);
}

TEST(Links, AJoinerIsNotUnreachableWhileItCatchesUp) {
  RunningCluster cluster;
  cluster.joiners_catch_up = false;
  cluster.Exit(cluster.Server(2), SIGKILL);
  cluster.Run(1s);
  // The snapshot of shard 2 crowds out all else on its link.
  cluster.edit = [](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      if (replica.shard() != 2) continue;
      pb::CatchUp& joiner = *replica.add_catch_up();
      joiner.mutable_member()->set_server(2);
      joiner.mutable_member()->set_attempt(2);
      joiner.set_phase(pb::CatchUp::SNAPSHOT);
    }
  };
  cluster.Cut(cluster.Server(1), 2);
  cluster.Run(30s);
  EXPECT_EQ(cluster.Replaced(), 1);
  cluster.edit = nullptr;
  EXPECT_LT(TimeToReplace(cluster, kServer, 2), 9s);
}

TEST(Links, AComplaintFromAnEarlierTermDoesNotCount) {
  RunningCluster cluster;
  cluster.Exit(cluster.Server(2), SIGKILL);
  cluster.Run(5s);
  // It has not heard that the lead has changed hands, and misses a primary that has stepped down.
  cluster.edit = [](pb::Control& message) {
    if (message.server_report().member().server() != 2) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      if (replica.shard() == 2) replica.set_epoch(2);
    }
  };
  cluster.Cut(cluster.Server(2), 3);
  cluster.Run(4s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Links, AReportFromAConnectionThatWasResetDoesNotUndoLaterOnes) {
  RunningCluster cluster;
  FakeCluster::Machine& machine = cluster.machines[cluster.Server(1).machine];
  pb::Control before_the_launch;
  *before_the_launch.mutable_agent_report() = machine.report;
  machine.report.set_written_us(1);
  machine.has_news = true;
  cluster.Run(1s);
  constexpr ConnectionId kReset = 1000;
  cluster.master->OnFrame(cluster.now, kReset, FrameType::kControl,
                          before_the_launch.SerializeAsString());
  cluster.Run(5s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Links, ReportsThatWereQueuedDoNotShowThatTheFarEndLives) {
  RunningCluster cluster;
  const std::string far = cluster.machines[cluster.Server(2).machine].report.name();
  cluster.edit = [&](pb::Control& message) {
    if (message.agent_report().name() == far) message.clear_answered();
  };
  cluster.Cut(cluster.Server(1), 2);
  cluster.Run(4s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Links, AComplaintThatWasQueuedMayBeOutOfDate) {
  for (const auto role : {kWorker, kServer}) {
    RunningCluster cluster;
    const std::string near = cluster.machines[cluster.Find(role, 1)->machine].report.name();
    cluster.edit = [&](pb::Control& message) {
      if (message.agent_report().name() == near) message.clear_answered();
    };
    cluster.Cut(*cluster.Find(role, 1), 2);
    cluster.Run(4s);
    EXPECT_EQ(cluster.Replaced(), 0);
    cluster.edit = nullptr;
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Replaced() == 1; }), 1s);
  }
}

TEST(Links, AnAnswerFromEarlyInTheSilenceDoesNotShowThatTheFarEndStillLives) {
  RunningCluster cluster;
  const std::string far = cluster.machines[cluster.Server(2).machine].report.name();
  // The limit runs from the end of this pause, although the silence is older.
  cluster.Freeze(cluster.Server(2).machine);
  cluster.Cut(cluster.Server(1), 2);
  cluster.Run(700ms);
  cluster.Freeze(cluster.Server(2).machine, false);
  cluster.Run(800ms);
  cluster.edit = [&](pb::Control& message) {
    if (message.agent_report().name() == far) message.clear_answered();
  };
  cluster.Run(4s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Links, AnAgentDoesNotAnswerForItsServer) {
  RunningCluster cluster;
  // Late reports make the master lenient, so the paused server still counts as reporting.
  cluster.Worker(0).muted = true;
  cluster.Run(1s);
  cluster.Worker(0).muted = false;
  cluster.Run(100ms);
  const std::string far = cluster.machines[cluster.Server(2).machine].report.name();
  cluster.edit = [&](pb::Control& message) {
    if (message.agent_report().name() == far) message.clear_answered();
  };
  cluster.Cut(cluster.Server(1), 2);
  cluster.Run(4s);
  cluster.Server(2).muted = true;
  cluster.edit = nullptr;
  cluster.Run(700ms);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Links, ServerWithMostBrokenLinksMoves) {
  RunningCluster cluster;
  for (const ServerId peer : {0, 1, 3}) cluster.Cut(cluster.Server(peer), 2);
  EXPECT_LT(TimeToReplace(cluster, kServer, 2), 2500ms);
  EXPECT_EQ(cluster.Replaced(), 1);
}

}  // namespace
}  // namespace nightjar
