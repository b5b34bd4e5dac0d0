#include <gmock/gmock.h>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Workers wait for the servers, and commits wait for whichever servers `slow` picks.
class LaggingCluster : public RunningCluster {
 public:
  explicit LaggingCluster(FakeShape shape = {}) : RunningCluster(shape) {
    edit = [this](pb::Control& message) {
      if (message.has_worker_report()) EditWorker(*message.mutable_worker_report());
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        if (replica.state() == pb::ReplicaReport::PRIMARY) EditPrimary(replica);
      }
    };
  }

  void SlowMachineOf(ServerId server) {
    slow = [machine = Server(server).machine](const Process& each) {
      return each.machine == machine;
    };
  }

  std::function<bool(const Process&)> slow = [](const Process&) { return false; };
  double waiting_share = 0.8;
  bool slow_commits = true;
  bool slow_replies = false;
  double others_load = 0.33;
  std::optional<ServerId> nearly_as_slow;
  uint64_t snapshot_bytes = 0;
  double lagging_share = 0.6;
  double bytes_of_shard_0 = 1;  // As a multiple of each other shard's.

 private:
  struct Counter {
    std::optional<Time> at;
    Duration total{};
    Duration Grow(Time now, double share) {
      return total += std::chrono::duration_cast<Duration>(
                 (now - std::exchange(at, now).value_or(now)) * share);
    }
  };

  bool IsSlow(ServerId server) { return Running(kServer, server) != 0 && slow(Server(server)); }

  void EditWorker(pb::WorkerReport& report) {
    report.set_waited_ms(ToMilliseconds(waited_[report.task()].Grow(now, waiting_share)));
    for (ShardId shard = 0; shard < setup.job.servers(); ++shard) {
      const bool late = slow_replies && IsSlow(Config(shard).primary().server());
      report.add_sole_wait_ms(
          ToMilliseconds(replies_[{report.task(), shard}].Grow(now, late ? lagging_share : 0.02)));
    }
  }

  void EditPrimary(pb::ReplicaReport& replica) {
    for (const ServerId server : ShardMap(setup.job).ServersOf(replica.shard())) {
      replica.add_waited_us(commits_[{replica.shard(), server}].Grow(
                                now, slow_commits && IsSlow(server) ? lagging_share : 0.05) /
                            1us);
      const double load = IsSlow(server) ? 1 : server == nearly_as_slow ? 0.97 : others_load;
      replica.add_busy_us(busy_[{replica.shard(), server}].Grow(now, load) / 1us);
    }
    replica.set_snapshot_bytes(snapshot_bytes);
    const double bytes = replica.shard() == 0 ? bytes_of_shard_0 : 1;
    replica.set_sent_bytes(sent_[replica.shard()].Grow(now, bytes) / 1us);
  }

  std::map<TaskIndex, Counter> waited_;
  std::map<std::pair<TaskIndex, ShardId>, Counter> replies_;
  std::map<std::pair<ShardId, ServerId>, Counter> commits_;
  std::map<std::pair<ShardId, ServerId>, Counter> busy_;
  std::map<ShardId, Counter> sent_;
};

TEST(Pace, AServerOnASlowMachineIsNamedAndMovedOnce) {
  LaggingCluster cluster;
  cluster.Run(10s);
  const std::string host = cluster.machines[cluster.Server(2).machine].report.host();
  cluster.SlowMachineOf(2);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Status().pace_setter().host(), host);
  cluster.Run(7s);
  EXPECT_EQ(cluster.Running(kServer, 2), 2);
  cluster.Run(600s);
  EXPECT_EQ(cluster.Replaced(), 1);
  EXPECT_FALSE(cluster.Status().has_pace_setter());
}

// Every machine runs a worker with a thread for each core, and two of them have no server.
TEST(Pace, AServerMovesBesideAWorkerOnTheMachineThatLosesLeastTime) {
  for (const size_t sound : {0, 1}) {
    LaggingCluster cluster({.workers = 6, .machines = 6, .cores = 8, .threads = 8});
    std::vector<size_t> spares{0, 1, 2, 3, 4, 5};
    for (ServerId id = 0; id < 4; ++id) std::erase(spares, cluster.Server(id).machine);
    ASSERT_EQ(spares.size(), 2);
    cluster.SlowMachineOf(2);
    pb::AgentReport& robbed = cluster.machines[spares[1 - sound]].report;
    for (Duration left = 30s; left > 0s; left -= 100ms) {
      robbed.set_worked_seconds(robbed.worked_seconds() + 0.06);
      robbed.set_stolen_seconds(robbed.stolen_seconds() + 0.04);
      cluster.Run(100ms);
    }
    EXPECT_EQ(cluster.Server(2).machine, spares[sound]);
    EXPECT_EQ(cluster.Replaced(), 1);
  }
}

TEST(Pace, ASlowMachineShedsOneSpreadReplica) {
  for (const ServerId slow : {2U, 6U}) {
    LaggingCluster cluster({.machines = 20, .spread = true});
    cluster.Run(10s);
    cluster.SlowMachineOf(slow);
    cluster.Run(12s);
    EXPECT_EQ(cluster.Running(kServer, slow), 2);
    cluster.Run(120s);
    EXPECT_EQ(cluster.Replaced(), 1);
  }
}

TEST(Pace, TheOldFolderGoesOnlyOnceTheStoreKnowsThatItsSuccessorIsInSync) {
  LaggingCluster cluster;
  const auto& disks = cluster.machines[cluster.Server(2).machine].disks;
  cluster.joiners_catch_up = false;
  cluster.SlowMachineOf(2);
  cluster.Run(25s);
  ASSERT_EQ(cluster.Running(kServer, 2), 2);
  EXPECT_TRUE(disks.contains(2));
  cluster.joiners_catch_up = cluster.store_stalled = true;
  cluster.Run(20s);
  EXPECT_TRUE(disks.contains(2));
  cluster.store_stalled = false;
  cluster.Run(10s);
  EXPECT_TRUE(disks.empty());
  EXPECT_TRUE(cluster.machines[cluster.Server(2).machine].disks.contains(2));
}

TEST(Pace, NobodyMovesIfAllAreSlowOrNobodyWaitsOrItPasses) {
  LaggingCluster cluster;
  cluster.slow = [](const auto&) { return true; };
  cluster.Run(60s);
  cluster.slow = [](const auto&) { return false; };
  for (int round = 0; round < 10; ++round) {
    cluster.Run(10s);
    cluster.SlowMachineOf(1);
    cluster.Run(4s);
    cluster.slow = [](const auto&) { return false; };
  }
  cluster.waiting_share = 0.1;
  cluster.Run(10s);
  cluster.SlowMachineOf(1);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Pace, MovesThatDoNotHelpBecomeRare) {
  LaggingCluster cluster({.machines = 30});
  cluster.slow = [](const FakeCluster::Process& server) { return server.id() == 2; };
  cluster.Run(1200s);
  EXPECT_EQ(cluster.Status().replaced_by_cause(pb::Replacement::SLOW), 4);
}

TEST(Pace, AMachineThatWasLeftAsSlowTakesOnlyAServerThatLagsAsMuch) {
  LaggingCluster cluster({.machines = 9});
  const size_t left = cluster.Server(1).machine;
  cluster.lagging_share = 0.9;
  cluster.SlowMachineOf(1);
  cluster.Run(30s);
  ASSERT_EQ(cluster.Replaced(), 1);
  cluster.lagging_share = 0.7;
  cluster.SlowMachineOf(0);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Replaced(), 1);
  cluster.lagging_share = 0.95;
  cluster.Run(10s);
  EXPECT_EQ(cluster.Server(0).machine, left);
}

TEST(Pace, WithoutASpareASlowPrimaryHandsOverItsLead) {
  LaggingCluster cluster({.machines = 8});
  cluster.slow_replies = true;
  cluster.SlowMachineOf(2);
  cluster.Run(15s);
  EXPECT_EQ(cluster.Config(2).primary().server(), 3);
  const uint64_t epoch = cluster.Config(2).epoch();
  cluster.Run(200s);
  EXPECT_EQ(cluster.Config(2).epoch(), epoch);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_THAT(cluster.Status().pace_setter().detail(), HasSubstr("commits wait for it alone"));
}

// Four servers in one ring, with no spare machine. Commits wait for nobody in particular.
class StolenCluster : public LaggingCluster {
 public:
  StolenCluster() : LaggingCluster({.machines = 8}) { Steal({1, 1, 1, 1}, 5s); }

  // `shares` has, by server, how much of the time that its machine wants it gets.
  void Steal(std::array<double, 4> shares, Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      for (ServerId server = 0; server < shares.size(); ++server) {
        pb::AgentReport& report = machines[Server(server).machine].report;
        report.set_worked_seconds(report.worked_seconds() + 0.1 * shares[server]);
        report.set_stolen_seconds(report.stolen_seconds() + 0.1 * (1 - shares[server]));
      }
      Run(100ms);
    }
  }

  std::vector<uint32_t> Primaries() const {
    std::vector<uint32_t> primaries;
    for (ShardId shard = 0; shard < 4; ++shard)
      primaries.push_back(Config(shard).primary().server());
    return primaries;
  }
  uint64_t Epochs() const {
    return Config(0).epoch() + Config(1).epoch() + Config(2).epoch() + Config(3).epoch();
  }
};

TEST(Steal, TheLeadGoesToTheBackupWithMostTimeAndReturnsAfterFiveMinutes) {
  StolenCluster cluster;
  const uint64_t epochs = cluster.Epochs();
  cluster.Steal({1, 0.2, 0.7, 1}, 6s);
  EXPECT_THAT(cluster.Primaries(), ElementsAre(0, 3, 2, 3));
  cluster.Steal({1, 1, 1, 1}, 290s);
  EXPECT_THAT(cluster.Primaries(), ElementsAre(0, 3, 2, 3));
  cluster.Steal({1, 1, 1, 1}, 15s);
  EXPECT_THAT(cluster.Primaries(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(cluster.Epochs(), epochs + 2);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Steal, SeveralMachinesAreRelievedAndStaySoWhileTheyLoseTime) {
  StolenCluster cluster;
  const uint64_t epochs = cluster.Epochs();
  cluster.Steal({1, 0.25, 0.3, 1}, 400s);
  EXPECT_THAT(cluster.Primaries(), ElementsAre(0, 3, 0, 3));
  EXPECT_EQ(cluster.Epochs(), epochs + 2);
}

TEST(Steal, ALeadGoesBackEarlyIfItsNewMachineIsWorse) {
  StolenCluster cluster;
  cluster.Steal({1, 0.2, 0.5, 1}, 10s);
  cluster.Steal({0.5, 1, 0.5, 0.45}, 15s);
  EXPECT_THAT(cluster.Primaries(), ElementsAre(0, 1, 2, 3));
}

TEST(Steal, NoLeadMovesForNothing) {
  StolenCluster cluster;
  const uint64_t epochs = cluster.Epochs();
  cluster.Steal({1, 0.5, 1, 1}, 30s);
  cluster.Steal({0.35, 0.3, 0.35, 0.35}, 30s);
  cluster.waiting_share = 0;
  cluster.Steal({1, 1, 1, 1}, 30s);
  cluster.Steal({1, 0.2, 1, 1}, 30s);
  EXPECT_EQ(cluster.Epochs(), epochs);
}

TEST(Pace, WorkersThatSeldomReportStillShowWhoseRepliesAreSlow) {
  for (Duration phase = 0s; phase < 8s; phase += 1s) {
    LaggingCluster cluster({.machines = 8, .reports_per_second = 1});
    cluster.slow_commits = false;
    cluster.slow_replies = true;
    cluster.Run(10s + phase);
    cluster.SlowMachineOf(2);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Config(2).primary().server() == 3; }), 25s);
  }
}

TEST(Pace, AServerThatIsAlwaysLastButHardlySlowerStays) {
  LaggingCluster cluster;
  cluster.slow_replies = true;
  cluster.others_load = 0.93;
  cluster.SlowMachineOf(2);
  cluster.Run(120s);
  EXPECT_EQ(cluster.Status().pace_setter().process().id(), 2);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_EQ(cluster.Config(2).primary().server(), 2);
}

// On saturated links, the queue makes the others look far less busy than they are.
TEST(Pace, AServerThatIsLastBecauseItSendsMoreStaysUntilItsMachineSlows) {
  for (const bool slow_commits : {false, true}) {
    LaggingCluster cluster;
    cluster.bytes_of_shard_0 = 1.125;
    cluster.slow_replies = true;
    cluster.slow_commits = slow_commits;
    cluster.lagging_share = 0.5;
    cluster.others_load = 0.6;
    cluster.SlowMachineOf(0);
    cluster.Run(120s);
    EXPECT_THAT(cluster.Status().pace_setter().detail(), HasSubstr("it has more work"));
    EXPECT_EQ(cluster.Replaced(), 0);
    EXPECT_EQ(cluster.Config(0).primary().server(), 0);
    cluster.lagging_share = 0.9;
    cluster.others_load = 0.3;
    cluster.Run(12s);
    EXPECT_EQ(cluster.Running(kServer, 0), 2);
  }
}

TEST(Pace, AServerWouldTakeItsExtraWorkAlong) {
  LaggingCluster cluster;
  cluster.bytes_of_shard_0 = 1.4;
  cluster.slow_replies = true;
  cluster.lagging_share = 0.9;
  cluster.others_load = 0.7;
  cluster.SlowMachineOf(0);
  cluster.Run(120s);
  EXPECT_EQ(cluster.Replaced(), 0);
  EXPECT_EQ(cluster.Config(0).primary().server(), 0);
}

TEST(Pace, WhenTheNextServerIsNearlyAsSlowNeitherMovesUntilBothCan) {
  LaggingCluster cluster({.servers = 12, .machines = 17});
  cluster.nearly_as_slow = 7;
  cluster.SlowMachineOf(2);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.AddMachine();
  cluster.Run(5s);
  EXPECT_EQ(cluster.Running(kServer, 2), 2);
}

// Copying its three shards takes about 19 s, and slows the job meanwhile.
TEST(Pace, ALargeServerOutwaitsShortSpellsOfSlowness) {
  LaggingCluster cluster;
  cluster.snapshot_bytes = 560'000'000;
  for (int spell = 0; spell < 3; ++spell) {
    cluster.SlowMachineOf(2);
    cluster.Run(25s);
    cluster.slow = [](const auto&) { return false; };
    cluster.Run(15s);
  }
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.SlowMachineOf(2);
  cluster.Run(50s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

// Sixteen splits a second make these jobs last 30 s and 10 minutes.
TEST(Pace, ALargeServerMovesOnlyIfTheJobWillLastLongEnough) {
  for (const uint32_t splits : {500, 10000}) {
    LaggingCluster cluster({.splits = splits});
    cluster.slow_replies = true;
    cluster.snapshot_bytes = 560'000'000;
    cluster.SlowMachineOf(2);
    const bool is_short = splits == 500;
    cluster.Run(is_short ? 15s : 40s);
    EXPECT_EQ(cluster.Replaced(), is_short ? 0 : 1);
    EXPECT_EQ(cluster.Config(2).primary().server(), is_short ? 3 : 2);
  }
}

TEST(Pace, AServerMovesOnlyToAMachineThatMeasuredFaster) {
  LaggingCluster cluster;
  cluster.others_load = 0.5;
  for (auto& machine : cluster.machines) machine.report.set_cpu_speed(50);
  for (const ServerId id : {0, 1, 3}) {
    cluster.machines[cluster.Server(id).machine].report.set_cpu_speed(100);
  }
  cluster.SlowMachineOf(2);
  cluster.Run(120s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.AddMachine().report.set_cpu_speed(90);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Server(2).machine, cluster.machines.size() - 1);
}

TEST(Pace, NorToOneWhoseQuotaWouldSlowItAsMuch) {
  LaggingCluster cluster({.machines = 8});
  cluster.AddMachine().report.set_cpu_quota(0.3);
  cluster.SlowMachineOf(2);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Replaced(), 0);
  cluster.machines.back().report.set_cpu_quota(0.8);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Server(2).machine, cluster.machines.size() - 1);
}

TEST(Pace, AServerWhoseNextPrimaryFallsBehindMovesOnceThereIsASpare) {
  LaggingCluster cluster({.machines = 8});
  cluster.slow_replies = true;
  cluster.SlowMachineOf(2);
  cluster.RunUntil([&] { return cluster.Config(2).primary().server() == 3; });
  cluster.slow = [&](const FakeCluster::Process& server) {
    return server.id() == 3 && cluster.Config(2).primary().server() == 3;
  };
  cluster.Run(30s);
  EXPECT_THAT(cluster.Status().pace_setter().detail(), HasSubstr("server 3 leads its shard too"));
  cluster.AddMachine();
  cluster.Run(60s);
  EXPECT_EQ(cluster.Running(kServer, 2), 2);
  EXPECT_EQ(cluster.Replaced(), 1);
}

}  // namespace
}  // namespace nightjar
