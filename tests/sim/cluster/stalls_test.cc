// Hangs and slowness that no weather brings about, played on the real master, agents and servers.
#include "sim/cluster/stalled_job.h"

namespace nightjar::sim {
namespace {

TEST(Stalls, ExportsThatHangInEveryServerCostOneVerdict) {
  for (const uint32_t servers : {3, 12}) {
    StalledJob job({.servers = servers, .steps = 10});
    std::set<std::string> hung;
    job.stage.on_frame = [&](Process&, Process& receiver, FrameType type, ByteView payload) {
      if (type != FrameType::kControl || !receiver.name().starts_with("server") ||
          hung.size() == servers || !ParseControl(payload)->has_export_order() ||
          !hung.insert(receiver.name()).second) {
        return;
      }
      job.stage.audit.Struck(receiver);
      receiver.hangs = 1;
    };
    job.Submit();
    ASSERT_LT(job.TimeUntil([&] { return hung.size() == servers; }), 60s);
    EXPECT_LT(job.TimeUntil([&] { return job.stage.audit.published(); }), kPromise) << servers;
  }
}

TEST(Stalls, AHangAfterOneLongStepEndsWithinThePromise) {
  StalledJob job({});
  job.Submit();
  job.TimeUntilAllSave(20);
  job.LongStep(0, 19s);
  job.TimeUntilAllSave(50);
  job.Victim("worker1.").hangs = 1;
  EXPECT_LT(job.TimeUntilAllSave(8), kPromise);
}

TEST(Stalls, WithAStartTimeoutEveryAttemptMayStartSlowlyAndALaterHangEndsWithinThePromise) {
  StalledJob job({.start_timeout_ms = 600'000});
  job.Submit();
  for (const char* name : {"worker0.", "worker1.", "worker2."}) job.Victim(name).hangs = 1;
  job.Run(150s);
  for (Process* worker : job.Named("worker")) worker->hangs = 0;
  job.TimeUntilAllSave(20);
  EXPECT_EQ(job.status().attempts_replaced(), 0);
  job.Victim("worker1.1@").hangs = 1;
  EXPECT_LT(job.TimeUntilAllSave(8), kPromise);
  job.Victim("worker2.1@").hangs = 1;
  job.Victim("worker2.2@");
  job.TimeUntil([&] { return job.Named("worker2.1@").empty(); });
  job.LongStep(2, 150s);
  job.TimeUntilAllSave(20);
  EXPECT_EQ(job.status().replaced_by_cause(pb::Replacement::HUNG), 2);
}

// For 20 s, these starts are the same as the hangs of the next case.
TEST(Stalls, SlowStartsCostOneRestartInAllAndALaterHangEndsWithinThePromise) {
  StalledJob job({});
  job.Submit();
  std::map<std::string, Time> ready_at;
  job.meanwhile = [&] {
    const Time now = job.stage.world.now();
    for (Process* worker : job.Named("worker")) {
      job.stage.audit.Struck(*worker);
      worker->hangs = now < ready_at.try_emplace(worker->name(), now + 150s).first->second ? 1 : 0;
    }
  };
  EXPECT_LT(job.TimeUntilAllSave(20), 150s + kPromise);
  job.meanwhile = [] {};
  EXPECT_EQ(job.status().attempts_replaced(), 1);
  job.Victim("worker1.").hangs = 1;
  EXPECT_LT(job.TimeUntilAllSave(8), kPromise);
  Process& hung = job.Victim("worker2.");
  hung.hangs = 1;
  job.TimeUntil([&] { return !hung.alive(); });
  job.LongStep(2, 150s);
  job.TimeUntilAllSave(20);
  EXPECT_EQ(job.status().replaced_by_cause(pb::Replacement::HUNG), 3);
}

TEST(Stalls, HangsInEveryFirstStartEndWithinThePromise) {
  for (const uint32_t workers : {1, 2, 12}) {
    StalledJob job({.workers = workers});
    job.Submit();
    for (TaskIndex task = 0; task < workers; ++task)
      job.Victim(absl::StrCat("worker", task, ".")).hangs = 1;
    EXPECT_LT(job.TimeUntilAllSave(8), kPromise) << workers;
  }
}

TEST(Stalls, ASecondHangInAStartCostsUnderThreeMinutes) {
  StalledJob job({.workers = 1});
  job.Submit();
  job.Victim("worker0.1@").hangs = 1;
  job.Victim("worker0.2@").hangs = 1;
  EXPECT_LT(job.TimeUntilAllSave(8), 3min);
}

TEST(Stalls, HangsInAStartEndWithinThePromiseOnceOthersHaveStarted) {
  for (const uint32_t hangs : {1, 2}) {
    StalledJob job({});
    job.Submit();
    for (TaskIndex task = 0; task < hangs; ++task)
      job.Victim(absl::StrCat("worker", task, ".")).hangs = 1;
    EXPECT_LT(job.TimeUntilAllSave(8), kPromise);
    job.Run(2s);
    job.Victim("worker0.2@").Kill();
    job.Victim("worker0.3@").hangs = 1;
    EXPECT_LT(job.TimeUntilAllSave(8), kPromise);
  }
}

TEST(Stalls, OneSlowStartAmongQuickOnesCostsOneRestart) {
  StalledJob job({});
  job.Submit();
  job.LongStep(0, 150s);
  job.TimeUntilAllSave(20);
  EXPECT_EQ(job.status().attempts_replaced(), 1);
}

TEST(Stalls, AStartEndsAtItsTimeout) {
  StalledJob job({.start_timeout_ms = 60'000});
  job.Submit();
  Process& worker = job.Victim("worker0.1@");
  worker.hangs = 1;
  const Duration lived = job.TimeUntil([&] { return !worker.alive(); });
  EXPECT_GE(lived, 60s);
  EXPECT_LT(lived, 60s + kOneFault);
  EXPECT_LT(job.TimeUntilAllSave(8), kOneFault);
}

TEST(Stalls, StepsWithinTheirTimeoutAreLeftAlone) {
  StalledJob job({.step_timeout_ms = 45'000});
  job.Submit();
  for (const TaskIndex task : {0, 0, 0, 1, 2}) {
    job.TimeUntilAllSave(50);
    job.LongStep(task, 40s);
  }
  EXPECT_EQ(job.status().attempts_replaced(), 0);
}

TEST(Stalls, EveryHangOfACustomWorkerEndsWithinThePromiseAndTheFifthFailsTheJob) {
  for (const int hangs : {4, 5}) {
    StalledJob job({});
    job.Submit();
    job.TimeUntilAllSave(20);
    for (int attempt = 1; attempt <= hangs; ++attempt) {
      Process& worker = job.Victim(absl::StrCat("worker1.", attempt, "@"));
      worker.hangs = 1;
      EXPECT_LT(job.TimeUntil([&] {
        return !worker.alive() || job.status().state() == pb::JobStatus::FAILED;
      }),
                kPromise - 2s)
          << attempt;
    }
    if (hangs == 4) {
      EXPECT_LT(job.TimeUntilAllSave(8), 5s);
    } else {
      EXPECT_THAT(job.status().explanation(), testing::HasSubstr("--step-timeout"));
    }
  }
}

TEST(Stalls, EveryHangOfABuiltInWorkerEndsWithinThePromise) {
  StalledJob job({.custom_worker = false});
  job.Submit();
  job.TimeUntilAllSave(20);
  for (int attempt = 1; attempt <= 6; ++attempt) {
    Process& worker = job.Victim(absl::StrCat("worker1.", attempt, "@"));
    worker.hangs = 1;
    EXPECT_LT(job.TimeUntil([&] { return !worker.alive(); }), kPromise - 2s) << attempt;
  }
  EXPECT_LT(job.TimeUntilAllSave(8), 5s);
}

TEST(Stalls, TwoSlowDisksThatTheirShardsNeedKeepThePromise) {
  StalledJob job({.servers = 4});
  job.Submit();
  job.TimeUntilAllSave(20);
  const std::array slow = {job.Victim("server1.").machine(), job.Victim("server2.").machine()};
  for (const MachineId id : slow) job.stage.audit.Struck(id);
  job.meanwhile = [&] {
    for (Process* server : job.Named("server")) {
      if (std::ranges::count(slow, server->machine()) > 0) server->shared_work_delay = 4s;
    }
  };
  for (int round = 0; round < 15; ++round) ASSERT_LT(job.TimeUntilAllSave(1), kPromise) << round;
}

// Each seed draws the links, the disks and the workers apart. A worker and then a server is lost.
// Steps, queues and links have a thousandth of their real sizes.
TEST(Stalls, NoTaskEverStandsStillForThePromiseOnSlowLinksAndDisks) {
  for (uint64_t seed = 1; seed <= 7; ++seed) {
    Random random(seed);
    const auto workers = static_cast<uint32_t>(random.Between(2, 12));
    const uint64_t bytes_per_second = uint64_t{1000} << random.Between(0, 5);
    const Duration sync = 1ms * (3 << random.Between(0, 8));
    StalledJob job({.workers = workers,
                    .snapshot_log_bytes = uint64_t{1} << random.Between(16, 24),
                    .staleness = seed % 3 == 0 ? 3 : 1000,
                    .uncommitted_bytes = 32 << 10});
    job.Submit();
    job.TimeUntilAllSave(5);
    std::vector saved(workers, std::pair(StepNumber{0}, job.stage.world.now()));
    Duration longest{};
    job.meanwhile = [&] {
      for (Process* server : job.Named("server")) {
        job.stage.audit.Struck(server->machine());
        server->SlowLinks(bytes_per_second);
        server->extra_work_delay = sync;
      }
      for (TaskIndex task = 0; auto& [steps, since] : saved) {
        const StepNumber now = job.stage.audit.SavedSteps(task++);
        if (std::exchange(steps, now) != now) since = job.stage.world.now();
        longest = std::max(longest, job.stage.world.now() - since);
      }
    };
    for (const std::string victim : {"", "worker0.", "server0."}) {
      if (!victim.empty()) job.Victim(victim).Kill();
      job.Run(60s);
      EXPECT_LT(std::exchange(longest, {}), kPromise) << "seed " << seed << ", lost " << victim;
    }
    EXPECT_EQ(job.status().attempts_replaced(), 2) << "seed " << seed;
  }
}

TEST(Stalls, ABackupIsNotHungWhileAnEntryIsStillArriving) {
  StalledJob job({.workers = 24});
  job.Submit();
  job.TimeUntilAllSave(5);
  for (Process* server : job.Named("server")) {
    job.stage.audit.Struck(server->machine());
    server->SlowLinks(1600);
  }
  for (int round = 0; round < 6; ++round) ASSERT_LT(job.TimeUntilAllSave(1), kPromise) << round;
  EXPECT_EQ(job.status().attempts_replaced(), 0);
}

TEST(Stalls, AllWorkersOfASlowMachineMove) {
  for (const uint32_t each : {2, 4}) {
    StalledJob job({.workers = 3 * each, .worker_machines = 4, .cores = each});
    const MachineId spare = job.stage.scenario.server_machines;
    job.Submit(spare);
    job.TimeUntilAllSave(50);
    job.machines[spare].Boot();
    const Machine& slow = job.machines[job.Victim("worker0.").machine()];
    job.stage.audit.Struck(slow.id());
    ASSERT_EQ(slow.processes().size(), each + 1);
    job.meanwhile = [&] {
      for (Process* process : slow.processes()) {
        if (!process->name().starts_with("worker")) continue;
        process->hangs = job.stage.world.now().time_since_epoch() % 1s < 900ms ? 1 : 0;
        process->Post([] {});
      }
    };
    EXPECT_LT(job.TimeUntil([&] { return slow.processes().size() == 1; }), kPromise) << each;
  }
}

TEST(Stalls, WorkersThatWaitForABusyAgentToStartThemAreLeftAlone) {
  StalledJob job({.workers = 60, .worker_machines = 1, .steps = 100});
  job.Submit();
  const Machine& machine = job.machines[job.stage.scenario.server_machines];
  Process& agent = *machine.processes().at(0);
  agent.after_poll = [&, started = size_t{1}]() mutable {
    const size_t before = std::exchange(started, machine.processes().size());
    if (started <= before) return;
    agent.Pause();
    job.stage.world.After(400ms * static_cast<int>(started - before), [&] { agent.Resume(); });
  };
  EXPECT_LT(job.TimeUntilAllSave(1), 60s) << job.status().explanation();
  EXPECT_EQ(job.status().attempts_replaced(), 0);
}

TEST(Stalls, AStoppedLastReplicaIsContinued) {
  StalledJob job({.servers = 2, .spare_server_machines = 1});
  job.Submit();
  job.TimeUntilAllSave(20);
  Process& stopped = job.Victim("server1.");
  stopped.shows_pause = true;
  stopped.Pause();
  job.machines[job.Victim("server0.").machine()].LosePower();
  EXPECT_LT(job.TimeUntilAllSave(8), kPromise);
}

TEST(Stalls, SnapshotsOfAnotherReleaseFailTheJobByName) {
  StalledJob job({.snapshot_log_bytes = 4000});
  job.Submit();
  job.TimeUntilAllSave(100);
  job.stage.refuses_snapshots = true;
  for (Machine& machine : job.machines) {
    job.stage.audit.Struck(machine.id());
    machine.LosePower();
  }
  for (Machine& machine : job.machines) machine.Boot();
  EXPECT_LT(job.TimeUntil([&] { return job.status().state() == pb::JobStatus::FAILED; }), kPromise);
  EXPECT_THAT(job.status().explanation(), testing::HasSubstr("unknown version"));
}

}  // namespace
}  // namespace nightjar::sim
