// Jobs in which each replica has a server of its own.
#include <gmock/gmock.h>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// Four shards. The first six machines run no workers, and the rest run anything.
class SpreadCluster : public FakeCluster {
 public:
  static constexpr size_t kSheltered = 6;

  SpreadCluster() : FakeCluster({.workers = 20, .machines = 36, .spread = true}) {
    for (size_t id = 0; id < kSheltered; ++id) machines[id].report.set_runs_workers(false);
    RunUntil([this] { return Whole(); });
    Run(3s);
  }

  std::set<size_t> MachinesOf(ShardId shard) {
    std::set<size_t> taken;
    for (const ServerId id : ShardMap(setup.job).ServersOf(shard)) {
      taken.insert(stored->servers(static_cast<int>(id)).attempt().machine());
    }
    return taken;
  }

  void ExpectOneShelteredReplicaEach() {
    for (ShardId shard = 0; shard < 4; ++shard) {
      EXPECT_THAT(MachinesOf(shard), testing::ElementsAre(testing::Lt(kSheltered),
                                                          testing::Ge(kSheltered), testing::_));
    }
  }
};

TEST(Spread, ServersReportSeldomUntilAPeerMissesOne) {
  for (const ServerId victim : {3U, 19U}) {
    RunningCluster cluster(
        {.servers = 16, .machines = 60, .reports_per_second = 4, .spread = true});
    cluster.Run(10s);
    int reports = 0;
    cluster.edit = [&](pb::Control& message) { reports += message.has_server_report() ? 1 : 0; };
    cluster.Run(30s);
    EXPECT_LE(reports, 2 * 4 * 30);
    cluster.Freeze(cluster.Server(victim).machine);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Replaced() > 0; }), 2s);
    cluster.Run(30s);
    EXPECT_EQ(cluster.Replaced(), 1);
  }
}

TEST(Spread, PrimariesGetTheServersMachinesAndEveryReplicaOneOfItsOwn) {
  SpreadCluster cluster;
  cluster.Run(60s);
  cluster.ExpectOneShelteredReplicaEach();
  for (ServerId id = 0; id < 12; ++id) {
    const size_t machine = cluster.Server(id).machine;
    EXPECT_EQ(machine < SpreadCluster::kSheltered, id < 4);
    EXPECT_EQ(cluster.machines[machine].processes.size(), 1);
  }
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Spread, ALostMachineCostsOneShardOneReplicaAndTheLeadStaysWhereItWent) {
  SpreadCluster cluster;
  const uint64_t epoch = cluster.Config(0).epoch();
  cluster.Freeze(cluster.Server(1).machine);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Config(0).epoch(), epoch);
  EXPECT_EQ(cluster.Config(1).in_sync_size(), 3);
  EXPECT_EQ(cluster.Config(1).primary().server(), 5);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Spread, EachShardKeepsAReplicaAwayFromTheWorkersEvenIfItMustShareAMachine) {
  SpreadCluster cluster;
  for (const ServerId lost : {4U, 9U, 0U, 1U, 2U, 3U, 6U}) {
    cluster.Freeze(cluster.Server(lost).machine);
    cluster.Run(30s);
    cluster.ExpectOneShelteredReplicaEach();
  }
  for (size_t id = SpreadCluster::kSheltered; id < 30; ++id) cluster.Freeze(id);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Status().degraded_shards(), 0);
}

TEST(Spread, ReplicasOfAShardTakeDifferentDomains) {
  FakeCluster cluster({.machines = 30, .spread = true});
  for (size_t id = 0; id < 30; ++id)
    cluster.machines[id].report.set_domain(std::to_string(id / 10));
  cluster.Run(5s);
  for (ServerId id = 0; id < 12; ++id) EXPECT_EQ(cluster.Server(id).machine / 10, id / 4);
}

TEST(Spread, DomainsAreNotGivenUpForAMachineWithoutWorkers) {
  FakeCluster cluster({.servers = 2, .machines = 20, .cores = 4, .replicas = 2, .spread = true});
  for (size_t id = 0; id < 20; ++id) {
    cluster.machines[id].report.set_domain(std::to_string(id % 2));
    cluster.machines[id].report.set_runs_workers(id >= 4);
  }
  cluster.Run(5s);
  const size_t zone = cluster.Server(0).machine % 2;
  cluster.Freeze(zone);
  cluster.Freeze(zone + 2);
  const auto zone_of = [&](ServerId id) { return cluster.Server(id).machine % 2; };
  for (int look = 0; look < 10; ++look) {
    cluster.Run(5s);
    EXPECT_NE(zone_of(0), zone_of(2));
    EXPECT_NE(zone_of(1), zone_of(3));
  }
}

TEST(Spread, LeadsEvenOutWhenServersMustShareMachines) {
  RunningCluster cluster({.machines = 4, .cores = 4, .spread = true});
  cluster.Reboot(cluster.Server(0).machine);
  cluster.Run(60s);
  std::set<size_t> leading;
  for (ShardId shard = 0; shard < 4; ++shard) {
    leading.insert(cluster.Server(cluster.Config(shard).primary().server()).machine);
  }
  EXPECT_EQ(leading.size(), 4);
}

TEST(Spread, ADrainedBackupMovesAlone) {
  SpreadCluster cluster;
  const size_t machine = cluster.Server(7).machine;
  cluster.machines[machine].report.set_draining(true);
  cluster.Run(5s);
  EXPECT_NE(cluster.Server(7).machine, machine);
  EXPECT_EQ(cluster.Config(3).term(), 1);
  EXPECT_EQ(cluster.Status().degraded_shards(), 0);
  EXPECT_EQ(cluster.Replaced(), 1);
}

}  // namespace
}  // namespace nightjar
