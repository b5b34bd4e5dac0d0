#include <gmock/gmock.h>

#include "master/fake_cluster.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

// Workers wait for the servers, and commits wait for whichever servers `slow` picks.
class LaggingCluster : public RunningCluster {
 public:
  explicit LaggingCluster(FakeShape shape = {}) : RunningCluster(shape) {
    edit = [this](pb::Control& message) {
      if (message.has_worker_report()) EditWorker(*message.mutable_worker_report());
      if (!message.has_server_report()) return;
      for (pb::CopyReport& copy : *message.mutable_server_report()->mutable_copies()) {
        if (copy.state() == pb::CopyReport::PRIMARY) EditPrimary(copy);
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
  bool slow_replies = false;
  double others_load = 0.33;
  uint64_t snapshot_bytes = 0;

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
          ToMilliseconds(replies_[{report.task(), shard}].Grow(now, late ? 0.6 : 0.02)));
    }
  }

  void EditPrimary(pb::CopyReport& copy) {
    for (const ServerId server : ShardMap(setup.job).ServersOf(copy.shard())) {
      copy.add_waited_us(commits_[{copy.shard(), server}].Grow(now, IsSlow(server) ? 0.6 : 0.05) /
                         1us);
      copy.add_busy_us(busy_[{copy.shard(), server}].Grow(now, IsSlow(server) ? 1 : others_load) /
                       1us);
    }
    copy.set_snapshot_bytes(snapshot_bytes);
  }

  std::map<TaskIndex, Counter> waited_;
  std::map<std::pair<TaskIndex, ShardId>, Counter> replies_;
  std::map<std::pair<ShardId, ServerId>, Counter> commits_;
  std::map<std::pair<ShardId, ServerId>, Counter> busy_;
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

// Sixteen splits a second make these jobs last 30 s and 10 minutes.
TEST(Pace, ALargeServerMovesOnlyIfTheJobWillLastLongEnough) {
  for (const uint32_t splits : {500, 10000}) {
    LaggingCluster cluster({.splits = splits});
    cluster.slow_replies = true;
    cluster.snapshot_bytes = 560'000'000;
    cluster.SlowMachineOf(2);
    cluster.Run(15s);
    const bool is_short = splits == 500;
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

TEST(Pace, AServerWhoseHeirFallsBehindMovesOnceThereIsASpare) {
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
