#include <gmock/gmock.h>

#include <csignal>

#include "core/master/fake_cluster.h"
#include "core/master/sizing.h"
#include "core/master/state/timeouts.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

size_t ProcessesOn(const FakeCluster& cluster, size_t machine) {
  return std::ranges::count(cluster.processes, machine, &FakeCluster::Process::machine);
}

TEST(Placement, AnOrdinaryStartReadsLikeOne) {
  FakeCluster cluster({.servers = 3});
  std::set<std::string> said;
  for (int look = 0; look < 200; ++look) {
    cluster.Run(10ms);
    said.insert(cluster.Status().explanation());
  }
  EXPECT_THAT(said, testing::Contains(HasSubstr("0 of 3 servers are ready")));
  EXPECT_THAT(said, testing::Each(testing::Not(testing::ContainsRegex("shard|silent|computing"))));
}

TEST(Placement, WaitsForEnoughMachinesAndSaysWhy) {
  FakeCluster cluster({.servers = 3, .machines = 2});
  cluster.Run(5s);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("no other copy of its shards (agents: 2"));
  cluster.AddMachine();
  cluster.Run(1s);
  EXPECT_EQ(cluster.processes.size(), 7);
}

void ExpectCopiesApart(const FakeCluster& cluster) {
  for (const pb::ShardState& shard : cluster.stored->shards()) {
    std::set<uint32_t> machines;
    for (const pb::Member& member : shard.config().in_sync()) {
      const auto& attempt = cluster.stored->servers(static_cast<int>(member.server())).attempt();
      EXPECT_TRUE(!attempt.has_machine() || machines.insert(attempt.machine()).second);
    }
  }
}

bool EveryShardCommits(const FakeCluster& cluster) {
  return std::ranges::all_of(cluster.stored->shards(), [](const pb::ShardState& shard) {
    return shard.config().in_sync_size() >= 2;
  });
}

TEST(Placement, EveryRingThatFitsIsPlaced) {
  for (uint32_t servers = 4; servers <= 17; ++servers) {
    for (uint32_t machines = 3; machines <= 6; ++machines) {
      if (machines * (servers / 3) < servers) continue;
      FakeCluster cluster({.servers = servers, .machines = machines, .cores = 8, .splits = 1000});
      cluster.Run(3s);
      EXPECT_EQ(cluster.processes.size(), servers + 4) << servers << " on " << machines;
      ExpectCopiesApart(cluster);
    }
  }
}

TEST(Placement, ASmallRingGoesOnWhereverTwoCopiesFitAndSpreadsOutAgain) {
  for (const uint32_t servers : {4, 5}) {
    RunningCluster cluster({.servers = servers, .machines = servers, .cores = 8});
    const auto run = [&](Duration duration) {
      cluster.RunUntil(
          [&] {
            ExpectCopiesApart(cluster);
            return testing::Test::HasFailure();
          },
          duration);
    };
    std::set<size_t> lost;
    for (const ServerId id : {0, 1}) {
      lost.insert(cluster.Server(id).machine);
      cluster.Freeze(cluster.Server(id).machine);
      run(15s);
      EXPECT_TRUE(EveryShardCommits(cluster)) << cluster.Status().explanation();
    }
    for (size_t id = 0; id < servers; ++id) {
      if (!lost.contains(id)) cluster.Reboot(id);
    }
    run(25s);
    EXPECT_TRUE(EveryShardCommits(cluster)) << cluster.Status().explanation();
    cluster.AddMachine();
    cluster.AddMachine();
    run(30s);
    EXPECT_EQ(cluster.Status().degraded_shards(), 0);
  }
}

// Machines come and go at random, one at a time, and two or three are left.
void ExpectProgressOnAnyTwoMachines(FakeShape shape, uint64_t seed) {
  SCOPED_TRACE(testing::Message() << shape.servers << " servers, seed " << seed);
  RunningCluster cluster(shape);
  std::set<size_t> alive;
  for (size_t id = 0; id < shape.machines; ++id) alive.insert(id);
  for (uint64_t turn = 0; turn < shape.machines + 3 && !testing::Test::HasFailure(); ++turn) {
    if (alive.size() == 2) {
      alive.insert(cluster.machines.size());
      cluster.AddMachine();
    } else {
      const auto lost =
          std::next(alive.begin(), static_cast<int>(Mix64(seed * 100 + turn) % alive.size()));
      cluster.Freeze(*lost);
      alive.erase(lost);
    }
    cluster.RunUntil(
        [&] {
          ExpectCopiesApart(cluster);
          return testing::Test::HasFailure();
        },
        15s);
    EXPECT_TRUE(EveryShardCommits(cluster)) << turn << ": " << cluster.Status().explanation();
    const uint32_t replaced = cluster.Replaced();
    cluster.Run(5s);
    if (alive.size() == 2) {
      EXPECT_EQ(cluster.Replaced(), replaced) << "the moves go on";
    }
  }
}

TEST(Placement, ServersMakeWaySoThatEveryShardHasTwoMachines) {
  for (uint32_t servers = 4; servers <= 9; ++servers) {
    for (uint64_t seed = 0; seed < 6; ++seed) {
      ExpectProgressOnAnyTwoMachines({.workers = 1, .servers = servers, .machines = 5, .cores = 16},
                                     seed);
    }
  }
}

TEST(Placement, TwoSpreadReplicasGoOnWithAnyTwoMachines) {
  for (uint32_t servers = 3; servers <= 5; ++servers) {
    for (uint32_t machines = 2; machines <= 5; ++machines) {
      ExpectProgressOnAnyTwoMachines({.workers = 1,
                                      .servers = servers,
                                      .machines = machines,
                                      .cores = 16,
                                      .replicas = 2,
                                      .spread = true},
                                     servers);
    }
  }
}

TEST(Placement, ServersLeaveRoomForTheWorkersWhereverThatIsPossible) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const auto servers = static_cast<uint32_t>(3 + seed % 5);
    pb::JobShape job = FakeCluster({.servers = servers}).setup.job;
    job.mutable_matrices(0)->set_rows(uint64_t{2'500'000} * servers);
    const Needs needs(job);
    std::vector<MachineRoom> rooms(servers + 2);
    std::vector<uint64_t> memory;
    for (MachineRoom& room : rooms) {
      const uint64_t random = Mix64(seed * 100 + memory.size());
      memory.push_back(needs.server_memory + random % (3 * needs.worker_memory));
      room = {std::min<uint64_t>(memory.back() / needs.server_memory, MostServersOnAMachine(job)),
              memory.size() == 1 && seed % 2 == 0 ? 0 : memory.back()};
    }
    const auto workers = static_cast<uint32_t>(PackForMostWorkers(job, rooms).workers);
    FakeCluster cluster({.workers = workers,
                         .servers = servers,
                         .machines = servers + 2,
                         .cores = 8,
                         .splits = 1000});
    *cluster.setup.job.mutable_matrices() = job.matrices();
    cluster.StartMaster();
    for (size_t id = 0; id < rooms.size(); ++id) {
      cluster.machines[id].report.set_memory_bytes(memory[id]);
      cluster.machines[id].report.set_runs_workers(rooms[id].memory_bytes > 0);
    }
    cluster.Run(3s);
    EXPECT_EQ(cluster.processes.size(), servers + workers) << seed;
    ExpectCopiesApart(cluster);
  }
}

TEST(Placement, TwoServersWithOnePeerEachLeaveAMachineThatATaskNeeds) {
  FakeCluster cluster({.workers = 1, .servers = 4, .machines = 3, .cores = 8, .replicas = 2});
  cluster.setup.job.mutable_matrices(0)->set_rows(100'000);
  cluster.StartMaster();
  for (const size_t id : {0, 1}) cluster.machines[id].report.set_runs_workers(false);
  cluster.machines[2].report.set_runs_servers(false);
  cluster.Run(15s);
  ASSERT_TRUE(cluster.Whole());
  const Needs needs(cluster.setup.job);
  ASSERT_LT(needs.server_memory, needs.worker_memory);
  cluster.machines[0].report.set_runs_workers(true);
  cluster.machines[0].report.set_memory_bytes(
      std::max(needs.worker_memory, 2 * needs.server_memory));
  cluster.AddMachine().report.set_runs_workers(false);
  cluster.Freeze(2);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kWorker, 0) == 2 && cluster.Whole(); }),
            kPromise);
  cluster.Run(kPromise);
  EXPECT_EQ(cluster.Replaced(), 3);
}

TEST(Placement, MachinesThatWakeOneByOneDoNotHoldUpANewMaster) {
  RunningCluster cluster({.workers = 60, .servers = 3, .machines = 130});
  std::deque<size_t> asleep;
  for (TaskIndex id = 0; id < 60; ++id) asleep.push_back(cluster.Worker(id).machine);
  cluster.StopMaster();
  for (const size_t id : asleep) cluster.Freeze(id);
  cluster.StartMaster();
  for (Duration passed{}; passed < kPromise; passed += 1s) {
    cluster.Freeze(asleep.front(), false);
    asleep.pop_front();
    cluster.Run(1s);
  }
  EXPECT_EQ(cluster.Running(kWorker, 59), 2);
}

constexpr uint64_t kGigabyte = 1'000'000'000;

// Three servers on three machines of 8 GB. Each holds three shards.
class GrowingCluster : public RunningCluster {
 public:
  GrowingCluster() : RunningCluster({.workers = 1, .servers = 3, .machines = 3, .cores = 8}) {
    for (Machine& machine : machines) machine.report.set_memory_bytes(8 * kGigabyte);
  }
  void GrowShardsTo(uint64_t bytes) {
    edit = [bytes](pb::Control& message) {
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        replica.add_tables()->set_bytes(bytes);
      }
    };
    Run(2s);
  }
};

TEST(Placement, RingsShareTheirMachinesWhereEachTakesSeveralServers) {
  for (uint32_t machines = 7; machines <= 20; ++machines) {
    for (const uint32_t each : {2, 3}) {
      SCOPED_TRACE(absl::StrCat(machines, " machines with ", each));
      FakeCluster cluster(
          {.servers = machines * each, .machines = machines, .cores = 8, .splits = 100});
      cluster.setup.job.set_small_rings(true);
      cluster.StartMaster();
      ASSERT_LT(cluster.RunUntil([&] { return cluster.Whole(); }), 10s);
      ExpectCopiesApart(cluster);
      for (const auto& machine : cluster.machines) EXPECT_EQ(machine.disks.size(), each);
      std::set<std::set<size_t>> copysets;
      for (const pb::ShardState& shard : cluster.stored->shards()) {
        std::set<size_t> holders;
        for (const pb::Member& member : shard.config().in_sync())
          holders.insert(cluster.Server(member.server()).machine);
        copysets.insert(holders);
      }
      EXPECT_LE(copysets.size(), machines / 3 + (machines % 3 == 0 ? 0 : 5));
    }
  }
}

TEST(Placement, ASpareReplicaWaitsForAMachineThatFitsItsMeasuredSize) {
  GrowingCluster cluster;
  cluster.GrowShardsTo(kGigabyte);
  cluster.AddMachine().report.set_memory_bytes(3 * kGigabyte);
  cluster.AddMachine().report.set_disk_bytes(3 * kGigabyte);
  cluster.Freeze(cluster.Server(0).machine);
  cluster.Run(20s);
  EXPECT_EQ(cluster.Config(0).in_sync_size(), 2);
  for (const size_t small : {3, 4}) EXPECT_TRUE(cluster.machines[small].disks.empty());
  cluster.AddMachine().report.set_memory_bytes(4 * kGigabyte);
  cluster.Run(2s);
  EXPECT_EQ(cluster.Server(0).machine, 5);
}

TEST(Placement, ANeededReplicaIsTriedWhereItLacksItsMargin) {
  GrowingCluster cluster;
  cluster.GrowShardsTo(kGigabyte);
  cluster.AddMachine().report.set_memory_bytes(7 * kGigabyte / 2);
  for (const ServerId id : {0, 1}) cluster.Freeze(cluster.Server(id).machine);
  cluster.Run(20s);
  EXPECT_TRUE(EveryShardCommits(cluster));
  EXPECT_EQ(cluster.machines[3].disks.size(), 1);
}

TEST(Placement, ServersLeaveMachinesThatTheyOutgrow) {
  GrowingCluster cluster;
  for (int added = 0; added < 3; ++added)
    cluster.AddMachine().report.set_memory_bytes(16 * kGigabyte);
  cluster.GrowShardsTo(2 * kGigabyte);
  cluster.Run(20s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.GrowShardsTo(5 * kGigabyte / 2);
  EXPECT_EQ(cluster.RunUntil([&] { return !EveryShardCommits(cluster); }, 20s), Duration::max());
  for (const ServerId id : {0, 1, 2}) EXPECT_GE(cluster.Server(id).machine, 3);
  EXPECT_EQ(cluster.Replaced(), 3);
}

TEST(Placement, SparseMatricesCountByTheirExpectedRows) {
  pb::JobShape job = FakeCluster({.servers = 3}).setup.job;
  job.mutable_matrices(0)->set_width(250);
  job.mutable_matrices(0)->set_expected_rows(1'000'000);
  EXPECT_NEAR(static_cast<double>(Needs(job).server_memory), 1.25 * kGigabyte, 0.1 * kGigabyte);
}

TEST(Placement, ReplicasReturnToADomainThatComesBack) {
  for (const bool spread : {false, true}) {
    FakeCluster cluster({.servers = 6, .machines = 36, .cores = 4, .spread = spread});
    cluster.setup.job.set_small_rings(true);
    cluster.StartMaster();
    for (size_t id = 0; id < 36; ++id)
      cluster.machines[id].report.set_domain(std::to_string(id % 3));
    const auto expect_domains = [&](size_t count) {
      cluster.Run(20s);
      for (ShardId shard = 0; shard < 6; ++shard) {
        std::set<size_t> domains;
        for (const pb::Member& member : cluster.Config(shard).in_sync()) {
          domains.insert(cluster.Server(member.server()).machine % 3);
        }
        EXPECT_EQ(cluster.Config(shard).in_sync_size(), 3);
        EXPECT_EQ(domains.size(), count) << shard << (spread ? " spread" : "");
      }
    };
    expect_domains(3);
    for (size_t id = 0; id < 36; id += 3) cluster.Freeze(id);
    expect_domains(2);
    for (size_t id = 0; id < 36; id += 3) cluster.Freeze(id, false);
    expect_domains(3);
    const uint32_t replaced = cluster.Replaced();
    cluster.Run(20s);
    EXPECT_EQ(cluster.Replaced(), replaced);
  }
}

// Three servers and the workers' one machine are in a domain, and then machines join in another.
class SecondDomain : public FakeCluster {
 public:
  static constexpr size_t kWorkersMachine = 3;

  SecondDomain() : FakeCluster({.workers = 1, .servers = 3, .machines = 4}) {
    for (size_t id = 0; id < 7; ++id) {
      if (id == 4) Run(5s);
      pb::AgentReport& report = (id < 4 ? machines[id] : AddMachine()).report;
      report.set_domain(id < 4 ? "a" : "b");
      report.set_runs_workers(id == kWorkersMachine);
      report.set_runs_servers(id != kWorkersMachine);
    }
  }
};

TEST(Placement, AServerLeadsInANewDomainOnlyOnceAWorkersMachineHasReachedIt) {
  SecondDomain cluster;
  cluster.machines[SecondDomain::kWorkersMachine].links_work = false;
  cluster.Run(20s);
  EXPECT_GE(cluster.Server(2).machine, 4);
  EXPECT_EQ(cluster.Config(2).in_sync_size(), 3);
  EXPECT_NE(cluster.Config(2).primary().server(), 2);
  cluster.machines[SecondDomain::kWorkersMachine].links_work = true;
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Whole(); }), 3s);
}

TEST(Placement, AServerThatTheOnlyWorkersMachineCannotReachMoves) {
  SecondDomain cluster;
  cluster.Run(10s);
  cluster.machines[SecondDomain::kWorkersMachine].links_work = false;
  const AttemptNumber before = cluster.Running(kServer, 2);
  const auto has_moved = [&] {
    auto* worker = cluster.Find(kWorker, 0);
    if (worker != nullptr && worker->cut_from.empty()) cluster.Cut(*worker, 2);
    return cluster.Running(kServer, 2) > before;
  };
  EXPECT_LT(cluster.RunUntil(has_moved), 10s);
}

TEST(Placement, AWorkerTakesACoreForEachThread) {
  FakeCluster cluster({.workers = 6, .servers = 6, .machines = 6, .cores = 8});
  cluster.setup.job.set_threads(7);
  cluster.setup.job.set_small_rings(true);
  cluster.StartMaster();
  cluster.Run(5s);
  cluster.Freeze(0);
  cluster.Run(5s);
  cluster.AddMachine();
  cluster.Run(10s);
  for (size_t id = 1; id < 7; ++id) EXPECT_EQ(ProcessesOn(cluster, id), 2) << id;
  EXPECT_EQ(cluster.Replaced(), 4);
}

TEST(Placement, MachinesThatCannotLaunchFailTheJobOnlyIfThereIsNoOther) {
  RunningCluster cluster({.machines = 20});
  std::set<size_t> sound{cluster.Server(0).machine};
  cluster.edit = [&](pb::Control& message) {
    if (message.worker_report().attempt() > 1 && !sound.contains(cluster.Worker(0).machine)) {
      message.Clear();
    }
    if (!message.has_agent_report()) return;
    if (sound.contains(std::stoul(message.agent_report().name().substr(5)))) return;
    for (pb::ProcessReport& process : *message.mutable_agent_report()->mutable_processes()) {
      if (process.process().attempt() == 1) continue;
      process.set_state(pb::ProcessReport::EXITED);
      process.set_exit_code(1);
      process.clear_pid();
      process.set_last_words("Read-only file system");
    }
  };
  const auto run = [&] {
    cluster.Exit(cluster.Worker(0), SIGKILL);
    cluster.Run(10s);
  };
  run();
  EXPECT_EQ(cluster.Status().state(), pb::JobStatus::RUNNING);
  EXPECT_TRUE(sound.contains(cluster.Worker(0).machine));
  sound.clear();
  run();
  EXPECT_THAT(cluster.Status().explanation(), testing::ContainsRegex("4 times.*Read-only"));
}

TEST(Placement, CrashesOnMachinesWithoutTheInputDoNotFailAJobThatHasTrainedElsewhere) {
  RunningCluster cluster({.workers = 1, .servers = 3, .machines = 10});
  const size_t sound = 9;
  for (size_t id = 0; id < 3; ++id) cluster.machines[id].report.set_runs_workers(false);
  cluster.machines[cluster.Worker(0).machine].report.set_runs_workers(false);
  cluster.Run(2s);
  cluster.Exit(cluster.Worker(0), 0, 1);  // One crash where it has trained may be chance.
  const auto has_arrived = [&] {
    FakeCluster::Process* worker = cluster.Find(kWorker, 0);
    if (worker == nullptr || worker->attempt() == 1) return false;
    if (worker->machine != sound) cluster.Exit(*worker, 0, 1);
    return worker->machine == sound;
  };
  EXPECT_LT(cluster.RunUntil(has_arrived), kPromise) << cluster.Status().explanation();
}

TEST(Placement, WaitsOnlyBrieflyForAgentsOnceNearlyAllAreThere) {
  FakeCluster cluster({.workers = 400, .servers = 3, .machines = 19});
  cluster.setup.agents = 20;
  cluster.StartMaster();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Find(kWorker, 0) != nullptr; }), 2s);
}

TEST(Placement, WaitsLongerForAKnownAgentIfServersWouldShareAMachine) {
  for (const bool comes : {true, false}) {
    FakeCluster cluster({.servers = 12, .machines = 11});
    cluster.setup.agents = 12;
    cluster.StartMaster();
    cluster.Run(6s);
    EXPECT_TRUE(cluster.processes.empty());
    if (comes) cluster.AddMachine();
    cluster.Run(comes ? 1s : 3s);
    EXPECT_NE(cluster.Find(kWorker, 0), nullptr);
  }
}

TEST(Placement, DoesNotWaitForMoreAgentsThanItWasSubmittedTo) {
  FakeCluster cluster({.workers = 400, .servers = 3, .machines = 20});
  cluster.setup.agents = 20;
  cluster.StartMaster();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Find(kWorker, 0) != nullptr; }), 900ms);
}

TEST(Placement, ServersWithMachinesOfTheirOwnStartWhileOtherAgentsArrive) {
  FakeCluster cluster({.workers = 400, .servers = 3, .machines = 5});
  for (size_t id = 0; id < 3; ++id) cluster.machines[id].report.set_runs_workers(false);
  cluster.Run(1s);
  EXPECT_EQ(cluster.processes.size(), 3);
}

TEST(Placement, RespectsMemoryDomainsAndFreeCores) {
  FakeCluster cluster({.servers = 3, .machines = 9});
  cluster.setup.job.mutable_matrices(0)->set_rows(uint64_t{1} << 28);
  cluster.StartMaster();
  for (size_t id = 0; id < 9; ++id) {
    cluster.machines[id].report.set_domain(std::to_string(id / 3));
    cluster.machines[id].report.set_memory_bytes(uint64_t{id % 3 == 2 ? 4U : 1U} << 30);
  }
  cluster.Run(1s);
  for (ServerId id = 0; id < 3; ++id) EXPECT_EQ(cluster.Server(id).machine, 3 * id + 2);
  for (size_t id = 0; id < 9; ++id) EXPECT_LE(ProcessesOn(cluster, id), 1);
}

TEST(Placement, DrainMovesWorkWithoutDroppingBelowTwoReplicas) {
  RunningCluster cluster({.machines = 12});
  const std::array drained{cluster.Server(0).machine, cluster.Server(1).machine,
                           cluster.Worker(0).machine};
  for (const size_t machine : drained) cluster.machines[machine].report.set_draining(true);
  const Duration took = cluster.RunUntil([&] {
    for (ShardId shard = 0; shard < 4; ++shard) EXPECT_GE(cluster.Config(shard).in_sync_size(), 2);
    return std::ranges::all_of(drained, [&](size_t id) { return ProcessesOn(cluster, id) == 0; });
  });
  EXPECT_LT(took, 1500ms);
}

// How many rounds of copying it takes until each shard has a replica in sync on a new machine.
int RoundsUntilRingIsSafe(uint32_t servers) {
  RunningCluster cluster({.workers = 1, .servers = servers, .machines = servers, .cores = 8});
  for (uint32_t added = 0; added < servers; ++added) cluster.AddMachine();
  const auto is_safe = [&](const pb::ShardState& shard) {
    return std::ranges::any_of(shard.config().in_sync(), [&](const pb::Member& member) {
      return cluster.Server(member.server()).machine >= servers;
    });
  };
  for (size_t id = 0; id < servers; ++id) cluster.machines[id].report.set_draining(true);
  int rounds = 0;
  for (; rounds < 10 && !std::ranges::all_of(cluster.stored->shards(), is_safe); ++rounds) {
    cluster.joiners_catch_up = false;
    cluster.Run(5s);
    for (ShardId shard = 0; shard < servers; ++shard)
      EXPECT_GE(cluster.Config(shard).in_sync_size(), servers == 3 ? 2 : 1);
    std::set<std::pair<uint32_t, uint32_t>> copying;
    for (ServerId id = 0; id < servers; ++id) copying.emplace(id, cluster.Running(kServer, id));
    cluster.joiners_catch_up = true;
    cluster.edit = [copying](pb::Control& message) {
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        auto& done = *replica.mutable_caught_up();
        const auto began_later = [&](const pb::Member& joiner) {
          return !copying.contains({joiner.server(), joiner.attempt()});
        };
        done.erase(std::remove_if(done.begin(), done.end(), began_later), done.end());
      }
    };
    cluster.Run(5s);
  }
  cluster.edit = nullptr;
  cluster.Run(20s);
  for (size_t id = 0; id < servers; ++id) EXPECT_EQ(ProcessesOn(cluster, id), 0);
  return rounds;
}

TEST(Placement, WhenAWholeRingGetsNoticeEachShardHasANewReplicaAfterOneRound) {
  for (const uint32_t servers : {3, 4, 5, 7})
    EXPECT_EQ(RoundsUntilRingIsSafe(servers), 1) << servers;
}

TEST(Placement, ARingThatGoesToAnotherJobKeepsTwoReplicasOfEachShard) {
  RunningCluster cluster({.workers = 1, .servers = 5, .machines = 5, .cores = 8});
  cluster.joiners_catch_up = false;
  for (size_t id = 0; id < 5; ++id) {
    cluster.AddMachine();
    cluster.machines[id].report.set_draining(true);
    cluster.machines[id].report.set_recalled(true);
  }
  EXPECT_EQ(cluster.RunUntil([&] { return !EveryShardCommits(cluster); }, 10s), Duration::max());
  cluster.joiners_catch_up = true;
  cluster.Run(10s);
  for (size_t id = 0; id < 5; ++id) EXPECT_EQ(ProcessesOn(cluster, id), 0);
}

TEST(Placement, ASuccessorSharesAWorkingMachineUntilThatGetsBusy) {
  RunningCluster cluster({.machines = 12});
  double cores_per_worker = 0.1;
  const auto work = [&](Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      for (const auto& process : cluster.processes) {
        pb::AgentReport& report = cluster.machines[process.machine].report;
        report.set_cpu_seconds(report.cpu_seconds() + cores_per_worker / 10);
      }
      cluster.Run(100ms);
    }
  };
  work(10s);
  cluster.Freeze(cluster.Worker(0).machine);
  work(30s);
  cluster.StopMaster();
  cluster.StartMaster();
  work(30s);
  EXPECT_EQ(ProcessesOn(cluster, cluster.Worker(0).machine), 2);
  EXPECT_EQ(cluster.Replaced(), 1);

  cores_per_worker = 0.5;
  work(30s);
  EXPECT_EQ(ProcessesOn(cluster, cluster.Worker(0).machine), 1);
  cluster.Freeze(cluster.Worker(3).machine);
  work(5s);
  EXPECT_EQ(ProcessesOn(cluster, cluster.Worker(3).machine), 1);
  EXPECT_EQ(cluster.Replaced(), 3);
}

TEST(Placement, WhenEveryDiskHasFailedAServerTriesTheOneThatFailedLongestAgo) {
  RunningCluster cluster({.servers = 3, .machines = 4});
  const size_t healed = cluster.Server(1).machine;
  cluster.Server(1).disk_failed = true;
  const Duration took = cluster.RunUntil([&] {
    FakeCluster::Process* server = cluster.Find(pb::ProcessId::SERVER, 1);
    if (server == nullptr || server->kernel.process().attempt() == 1) return false;
    server->disk_failed = server->machine != healed;
    return !server->disk_failed;
  });
  EXPECT_LT(took, 10s);
}

TEST(Placement, LateAgentsTakeOverSharedWorkOnce) {
  RunningCluster cluster({.workers = 6, .machines = 6});
  for (int added = 0; added < 5; ++added) cluster.AddMachine();
  cluster.Run(30s);
  for (size_t id = 0; id < 11; ++id) EXPECT_LE(ProcessesOn(cluster, id), 1);
  EXPECT_EQ(cluster.Replaced(), 4);
}

TEST(Placement, ServersGetTheFastestMachinesButNotTheMasters) {
  FakeCluster cluster;
  cluster.setup.host = "host5";
  cluster.StartMaster();
  for (size_t id = 0; id < cluster.machines.size(); ++id) {
    cluster.machines[id].report.set_cpu_speed(id < 3 ? 60 : 100 - id);
    cluster.machines[id].report.set_disk_speed(id == 3 || id == 4 ? 10 : 100 - id);
  }
  cluster.RunUntil([&] { return cluster.Whole(); });
  for (ServerId id = 0; id < 4; ++id) EXPECT_GT(cluster.Server(id).machine, 5);
}

TEST(Placement, ALostMachineGetsNoSuccessorHoweverLateOthersHaveBeen) {
  RunningCluster cluster({.machines = 40});
  cluster.Worker(0).muted = true;
  cluster.Run(3s);
  cluster.Worker(0).muted = false;
  cluster.Run(500ms);
  const size_t lost = cluster.Server(1).machine;
  cluster.Freeze(lost);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kServer, 1) > 1; }), 2500ms);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Placement, AfterALossAServerGoesToAMachineThatWasHeardSince) {
  RunningCluster cluster({.machines = 60, .reports_per_second = 6});
  cluster.Run(20s);
  cluster.Freeze(cluster.Server(1).machine);
  for (size_t idle = 0; idle < 40; ++idle) {
    if (cluster.machines[idle].processes.empty()) cluster.Freeze(idle);
  }
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kServer, 1) > 1; }), 2500ms);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Placement, ThatHoldsHoweverSeldomIdleMachinesReport) {
  for (Duration phase = 0s; phase < 12s; phase += 470ms) {
    RunningCluster cluster({.machines = 60, .splits = 2000, .reports_per_second = 1});
    cluster.Run(10s + phase);
    cluster.Freeze(cluster.Server(1).machine);
    for (size_t idle = 0; idle < 40; ++idle) {
      if (cluster.machines[idle].processes.empty()) cluster.Freeze(idle);
    }
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kServer, 1) > 1; }), 2500ms);
    EXPECT_EQ(cluster.Replaced(), 1);
  }
}

TEST(Placement, TheSearchForALiveMachineDoesNotGrowWithTheCluster) {
  for (const uint32_t machines : {200, 800}) {
    RunningCluster cluster({.machines = machines, .splits = 2000, .reports_per_second = 6});
    cluster.Run(10s);
    cluster.Freeze(cluster.Server(1).machine);
    for (size_t idle = 0; idle < machines; ++idle) {
      if (cluster.machines[idle].processes.empty()) cluster.Freeze(idle);
    }
    const size_t before = cluster.frames_sent;
    cluster.Run(2s);
    EXPECT_LT(cluster.frames_sent - before, 100);
  }
}

TEST(Placement, AWorkerThatIsSentToAMachineLostWithItsOldOneSoonMovesOn) {
  RunningCluster cluster;
  const auto attempt = [&] { return cluster.stored->tasks(0).attempt(); };
  cluster.Freeze(cluster.Worker(0).machine);
  cluster.RunUntil([&] { return attempt().number() == 2 && attempt().has_machine(); });
  cluster.Freeze(attempt().machine());
  // The patience of 1.5 s counts from that machine's last report, and not from the launch.
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kWorker, 0) == 3; }), 1500ms);
  EXPECT_EQ(cluster.Replaced(), 2);
}

TEST(Placement, OneMachineThatSpeaksUpAfterALossIsPreferred) {
  RunningCluster cluster({.machines = 60, .reports_per_second = 6});
  cluster.Run(20s);
  cluster.Freeze(cluster.Server(1).machine);
  for (size_t idle = 0; idle < 59; ++idle) {
    if (cluster.machines[idle].processes.empty()) cluster.Freeze(idle);
  }
  cluster.Run(500ms);
  cluster.machines[59].has_news = true;
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kServer, 1) > 1; }), 2s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

}  // namespace
}  // namespace nightjar
