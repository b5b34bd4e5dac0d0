#include <gmock/gmock.h>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// A joiner needs as long as on the full night, and no shard may ever lack two replicas meanwhile.
class MovingCluster : public FakeCluster {
 public:
  explicit MovingCluster(FakeShape shape) : FakeCluster(shape) {}

  void Start() {
    RunUntil([this] { return Whole(); });
    Run(5s);
    edit = [this](pb::Control& message) {
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        const auto too_soon = [&](const pb::Member& joiner) {
          const std::pair id(joiner.server(), joiner.attempt());
          return now - joined_.try_emplace(id, now).first->second < 10s;
        };
        auto& joiners = *replica.mutable_caught_up();
        joiners.erase(std::remove_if(joiners.begin(), joiners.end(), too_soon), joiners.end());
      }
    };
  }

  int Count(Role role, size_t machine) const {
    return static_cast<int>(std::ranges::count_if(processes, [&](const Process& process) {
      return process.machine == machine && process.kernel.process().role() == role &&
             !process.muted;
    }));
  }

  int MostOnAMachine(Role role) const {
    int most = 0;
    for (size_t id = 0; id < machines.size(); ++id) most = std::max(most, Count(role, id));
    return most;
  }

  Duration TimeUntilServersAreApart() {
    return RunUntil([this] {
      for (const pb::ShardState& shard : stored->shards()) {
        EXPECT_GE(shard.config().in_sync_size(), 2);
      }
      std::set<size_t> taken;
      for (const pb::ServerState& server : stored->servers()) {
        taken.insert(server.attempt().machine());
      }
      return taken.size() == setup.job.servers();
    });
  }

 private:
  std::map<std::pair<uint32_t, uint32_t>, Time> joined_;
};

TEST(Rebalance, ServersMoveSideBySideToMachinesThatCameLate) {
  for (const uint32_t servers : {6, 7, 8, 9, 10, 12, 16, 24, 40, 64}) {
    const uint32_t all = servers + servers / 16, early = (all * 6 + 9) / 10;
    MovingCluster cluster({.servers = servers, .machines = early + 4, .splits = 10000});
    for (size_t id = 0; id < cluster.machines.size(); ++id) {
      cluster.machines[id].report.set_runs_workers(id >= early);
      cluster.machines[id].report.set_runs_servers(id < early);
    }
    cluster.Start();
    for (uint32_t id = early; id < all; ++id) cluster.AddMachine().report.set_runs_workers(false);
    EXPECT_LT(cluster.TimeUntilServersAreApart(), 15s) << servers << " servers";
    cluster.Run(30s);
    EXPECT_EQ(cluster.Replaced(), servers - early) << servers << " servers";
  }
}

TEST(Rebalance, WorkersLeaveLateMachinesToTheServersThatAwaitTheirTurn) {
  MovingCluster cluster({.workers = 20, .servers = 12, .machines = 6});
  cluster.Start();
  for (int added = 0; added < 6; ++added) cluster.AddMachine();
  EXPECT_LT(cluster.TimeUntilServersAreApart(), 15s);
}

TEST(Rebalance, AMachineThatJoinsGetsNoMoreWorkersThanTheOthersHad) {
  for (const uint32_t workers : {3, 4, 6, 9}) {
    MovingCluster cluster({.workers = workers, .servers = 3, .machines = 3});
    cluster.Start();
    const int before = cluster.MostOnAMachine(kWorker);
    cluster.AddMachine();
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Count(kWorker, 3) > 0; }), 20s);
    cluster.Run(60s);
    EXPECT_LE(cluster.MostOnAMachine(kWorker), before) << workers << " workers";
    EXPECT_EQ(cluster.Replaced(), cluster.Count(kWorker, 3));
  }
}

TEST(Rebalance, NorDoesItGetThemAllIfItWasThereFromTheStart) {
  MovingCluster cluster({.workers = 4, .servers = 3, .machines = 4});
  cluster.Start();
  EXPECT_LE(cluster.MostOnAMachine(kWorker), 2);
}

TEST(Rebalance, NothingMovesToAMachineOnWhichItWouldBeSlower) {
  MovingCluster cluster({.workers = 3, .servers = 3, .machines = 3});
  for (auto& machine : cluster.machines) machine.report.set_cpu_speed(100);
  cluster.Start();
  cluster.AddMachine().report.set_cpu_speed(30);
  cluster.Run(30s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

// Four workers on three machines use all the processor time that they may. Three more run servers.
class RationedCluster : public MovingCluster {
 public:
  explicit RationedCluster(double quota) : MovingCluster({.servers = 3, .machines = 6}) {
    for (size_t id = 0; id < machines.size(); ++id) {
      machines[id].report.set_runs_workers(id < 3);
      machines[id].report.set_runs_servers(id >= 3);
      if (id < 3) machines[id].report.set_cpu_quota(quota);
    }
    Start();
    Work(10s);
  }

  // How many workers a machine with this quota has, 20 s after it has joined.
  int WorkersOnNewcomer(double quota) {
    pb::AgentReport& report = AddMachine().report;
    report.set_runs_servers(false);
    report.set_cpu_quota(quota);
    Work(20s);
    return Count(kWorker, machines.size() - 1);
  }

  void Work(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      for (size_t id = 0; id < machines.size(); ++id) {
        pb::AgentReport& report = machines[id].report;
        if (Count(kWorker, id) == 0) continue;
        report.set_cpu_seconds(report.cpu_seconds() + report.cpu_quota() / 10);
      }
      Run(100ms);
    }
  }
};

TEST(Rebalance, WorkersThatUseTheirWholeQuotaAreNotIdle) {
  RationedCluster cluster(0.2);
  EXPECT_EQ(cluster.WorkersOnNewcomer(0.2), 1);
  cluster.Work(60s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Rebalance, AMachineWhoseQuotaWouldSlowAWorkerGetsNone) {
  RationedCluster cluster(1);
  EXPECT_EQ(cluster.WorkersOnNewcomer(0.4), 0);
  EXPECT_EQ(cluster.WorkersOnNewcomer(0.7), 1);
}

TEST(Rebalance, WorkersLeaveSmallQuotasForALargeOne) {
  RationedCluster cluster(0.2);
  EXPECT_EQ(cluster.WorkersOnNewcomer(1), 4);
}

TEST(Rebalance, ASmallQuotaGetsNoWorkAtTheStartEither) {
  MovingCluster cluster({.workers = 4, .servers = 3, .machines = 7});
  cluster.machines[1].report.set_cpu_quota(0.2);
  cluster.Start();
  EXPECT_EQ(cluster.Count(kWorker, 1) + cluster.Count(kServer, 1), 0);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Rebalance, NoiseInAMachinesMeasuredSpeedDoesNotKeepItIdle) {
  MovingCluster cluster({.servers = 6, .machines = 5, .cores = 8});
  for (auto& machine : cluster.machines) machine.report.set_cpu_speed(120);
  cluster.Start();
  cluster.AddMachine().report.set_cpu_speed(40);
  EXPECT_LT(cluster.TimeUntilServersAreApart(), 15s);
}

TEST(Rebalance, AServerTakesAMachineThatWorkersMayNotUse) {
  MovingCluster cluster({.workers = 3, .servers = 3, .machines = 3});
  cluster.Start();
  cluster.AddMachine().report.set_runs_workers(false);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Count(kServer, 3) == 1; }), 20s);
}

TEST(Rebalance, AMachineThatLostALinkGetsItsWorkerBack) {
  MovingCluster cluster({.machines = 8});
  cluster.Start();
  const size_t machine = cluster.Worker(0).machine;
  cluster.Cut(cluster.Worker(0), 1);
  ASSERT_LT(cluster.RunUntil([&] { return cluster.Count(kWorker, machine) == 0; }), 20s);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Count(kWorker, machine) == 1; }), 20s);
}

TEST(Rebalance, AMachineWhoseLinkStaysCutIsTriedEverMoreRarely) {
  MovingCluster cluster({.machines = 8});
  cluster.Start();
  const size_t machine = cluster.Worker(0).machine;
  cluster.RunUntil(
      [&] {
        for (auto& process : cluster.processes) {
          if (process.machine == machine && process.cut_from.empty()) cluster.Cut(process, 1);
        }
        return false;
      },
      600s);
  EXPECT_LE(cluster.Status().replaced_by_cause(pb::Replacement::UNREACHABLE), 4);
}

TEST(Rebalance, AMachineGetsNoWorkUntilItsAgentReachesTheServerAgain) {
  MovingCluster cluster({.machines = 8});
  cluster.Start();
  const size_t machine = cluster.Worker(0).machine;
  for (uint32_t cuts = 1; cuts <= 3; ++cuts) {
    cluster.machines[machine].links_work = false;
    for (auto& process : cluster.processes) {
      if (process.machine == machine) cluster.Cut(process, 1);
    }
    cluster.Run(300s);
    EXPECT_EQ(cluster.Count(kWorker, machine), 0);
    EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::UNREACHABLE), cuts);
    cluster.machines[machine].links_work = true;
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Count(kWorker, machine) == 1; }), 3s);
    cluster.Run(90s);
  }
}

TEST(Rebalance, AServerThatDoubledUpAfterALossMovesBack) {
  for (const uint32_t cores : {1, 8}) {
    MovingCluster cluster({.workers = 12, .servers = 6, .machines = 6, .cores = cores});
    cluster.Start();
    const size_t lost = cluster.Server(2).machine;
    cluster.Freeze(lost);
    cluster.Run(30s);
    ASSERT_EQ(cluster.MostOnAMachine(kServer), 2);
    cluster.Reboot(lost);
    EXPECT_LT(cluster.TimeUntilServersAreApart(), 20s) << cores << " cores";
    cluster.Run(20s);
    EXPECT_EQ(cluster.Server(2).machine, lost) << cores << " cores";
  }
}

TEST(Rebalance, AServerStaysIfTheJobWillEndBeforeItIsCopied) {
  MovingCluster cluster({.servers = 6, .machines = 5, .cores = 8, .splits = 500});
  cluster.Start();
  cluster.edit = [](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      replica.set_snapshot_bytes(1'000'000'000);
    }
  };
  cluster.AddMachine();
  cluster.Run(15s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

// Prints the master's processor time, for journal/placement.md.
TEST(Rebalance, DISABLED_TenThousandMachines) {
  FakeCluster cluster({.workers = 10'000, .servers = 256, .machines = 6'200, .splits = 1'000'000});
  for (auto& task : cluster.tasks) task.speed = 0.01;
  const auto measure = [&](const char* phase, Duration duration) {
    double longest = 0, before = cluster.master_cpu_seconds = 0;
    for (; duration > 0s; duration -= FakeCluster::kStep) {
      cluster.Run(FakeCluster::kStep);
      const double total = cluster.master_cpu_seconds;
      longest = std::max(longest, total - std::exchange(before, total));
    }
    std::cerr << phase << ": " << before << " s, at most " << longest << " s at once; moved "
              << cluster.Replaced() << '\n';
  };
  measure("start", 12s);
  measure("crowded", 10s);
  for (int added = 0; added < 4'100; ++added) cluster.AddMachine();
  measure("spreading", 10s);
}

}  // namespace
}  // namespace nightjar
