// A machine with notice counts as lost, and so does a replica on its peers' host.
#include <gtest/gtest.h>

#include "core/master/fake_cluster.h"
#include "core/master/safety/last_cut.h"
#include "core/master/sizing.h"

namespace nightjar {
namespace {

// A ring on the first machines, which run only servers, and a worker on the next. A shard is
// planned at about 100 MB, and measures `shard_bytes`.
class NoticeCluster : public FakeCluster {
 public:
  explicit NoticeCluster(uint32_t replicas = 3)
      : FakeCluster({.workers = 1,
                     .servers = replicas,
                     .machines = replicas + 1,
                     .cores = 4,
                     .replicas = replicas}),
        ring_(replicas) {
    setup.job.mutable_matrices(0)->set_expected_rows(10'000'000);
    for (size_t id = 0; id <= ring_; ++id) {
      machines[id].report.set_runs_servers(id < ring_);
      machines[id].report.set_runs_workers(id == ring_);
    }
    edit = [this](pb::Control& message) {
      if (message.has_agent_report() && message.agent_report().draining()) {
        message.mutable_agent_report()->set_notice_ms(std::max<Duration>(notice_ends_ - now, 0s) /
                                                      1ms);
      }
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        replica.add_tables()->set_bytes(shard_bytes);
        if (replica.state() == pb::ReplicaReport::PRIMARY) ReportCopies(replica);
      }
    };
  }

  void Start() {
    StartMaster();
    ASSERT_LT(RunUntil([this] { return Whole(); }), 60s);
    Run(3s);
  }

  Needs planned() const { return Needs(setup.job); }

  pb::AgentReport& AddMachineForServers(uint64_t memory = 0, uint64_t disk = 0) {
    pb::AgentReport& report = AddMachine().report;
    report.set_runs_workers(false);
    report.set_memory_bytes(memory);
    report.set_disk_bytes(disk);
    return report;
  }

  void GiveRingNotice(Duration notice = 20s) {
    notice_ends_ = now + notice;
    for (size_t id = 0; id < ring_; ++id) {
      machines[id].report.set_draining(true);
      machines[id].has_news = true;
    }
  }

  // The machines of shard 0's in-sync replicas.
  std::set<size_t> Holders() {
    std::set<size_t> holders;
    for (const pb::Member& member : Config(0).in_sync()) {
      if (const Process* server = Find(kServer, member.server())) holders.insert(server->machine);
    }
    return holders;
  }
  Duration UntilHeldOn(size_t machine, Duration limit = 20s) {
    return RunUntil([&] { return Holders().contains(machine); }, limit);
  }
  Duration UntilAServerIsOn(size_t machine) {
    return RunUntil([&] { return !machines[machine].processes.empty(); }, 20s);
  }
  bool Pauses() const { return stored->pause() == kPauseForNotice; }

  uint64_t shard_bytes = 1'000'000;
  // By machine: the share of a shard that it is sent in a second, while no joiner catches up.
  std::map<size_t, double> copy_speeds;

 private:
  void ReportCopies(pb::ReplicaReport& primary) {
    for (const pb::Member& member : Config(primary.shard()).joining()) {
      const Process* joiner = Find(kServer, member.server());
      if (joiner == nullptr || !copy_speeds.contains(joiner->machine)) continue;
      const Time began = copy_began_.try_emplace(joiner->machine, now).first->second;
      const double share = std::min(Seconds(now - began) * copy_speeds[joiner->machine], 1.0);
      pb::CatchUp& copy = *primary.add_catch_up();
      *copy.mutable_member() = member;
      copy.set_phase(pb::CatchUp::SNAPSHOT);
      copy.set_bytes_done(static_cast<uint64_t>(share * static_cast<double>(shard_bytes)));
      copy.set_bytes_left(shard_bytes - copy.bytes_done());
    }
  }

  const size_t ring_;
  Time notice_ends_;
  std::map<size_t, Time> copy_began_;
};

TEST(Notices, AShardTakesRoomForTodaysSizeAndMovesOnOnceThereIsMore) {
  for (const bool lacks_disk : {false, true}) {
    NoticeCluster cluster;
    cluster.Start();
    const uint64_t little = 10 * cluster.shard_bytes;
    for (int i = 0; i < 3; ++i)
      cluster.AddMachineForServers(lacks_disk ? 0 : little, lacks_disk ? little : 0);
    cluster.GiveRingNotice();
    cluster.Run(8s);
    EXPECT_GE(std::ranges::count_if(cluster.Holders(), [](size_t id) { return id > 3; }), 2);

    for (int i = 0; i < 3; ++i) cluster.AddMachineForServers();
    cluster.Run(20s);
    EXPECT_EQ(cluster.Holders(), (std::set<size_t>{7, 8, 9})) << lacks_disk;
  }
}

TEST(Notices, AShardThatCrashesHaveStoppedTakesRoomForTodaysSizeToo) {
  NoticeCluster cluster;
  cluster.Start();
  cluster.AddMachineForServers(10 * cluster.shard_bytes);
  cluster.Freeze(0);
  cluster.Run(20s);
  EXPECT_FALSE(cluster.Holders().contains(4));
  cluster.Freeze(1);
  EXPECT_LT(cluster.UntilHeldOn(4, 30s), 30s);
}

TEST(Notices, AShardsOnlyCopyComesBeforeATask) {
  NoticeCluster cluster;
  cluster.shard_bytes = cluster.planned().server_memory * 4 / 5 / 3;
  cluster.machines[3].report.set_memory_bytes(cluster.planned().server_memory);
  cluster.Start();
  cluster.machines[3].report.set_runs_servers(true);
  cluster.GiveRingNotice();
  EXPECT_LT(cluster.UntilHeldOn(3), 5s);
  cluster.Run(15s);
  EXPECT_TRUE(cluster.Holders().contains(3));
  EXPECT_EQ(cluster.Running(kWorker, 0), 0);
}

TEST(Notices, AGrownServerHasAWorkerMovedOutOfItsWay) {
  NoticeCluster cluster;
  cluster.shard_bytes = cluster.planned().server_memory;
  cluster.machines[3].report.set_memory_bytes(cluster.shard_bytes * 3 * 5 / 4);
  cluster.Start();
  cluster.machines[3].report.set_runs_servers(true);
  cluster.AddMachine().report.set_runs_servers(false);
  cluster.Run(2s);
  cluster.GiveRingNotice();
  EXPECT_LT(cluster.UntilHeldOn(3), 5s);
  cluster.Run(1s);
  EXPECT_EQ(cluster.Worker(0).machine, 4);
}

TEST(Notices, ALateCopyTriesOneMachineAfterAnotherAndNoneTwice) {
  for (const double last_speed : {0.01, 0.2}) {
    NoticeCluster cluster;
    cluster.Start();
    for (int i = 0; i < 3; ++i) cluster.AddMachineForServers();
    cluster.joiners_catch_up = false;
    cluster.copy_speeds = {{4, 0.01}, {5, 0.01}, {6, last_speed}};
    cluster.GiveRingNotice(28s);
    EXPECT_LT(cluster.UntilAServerIsOn(6), 12s);
    cluster.Run(15s);
    EXPECT_EQ(cluster.Replaced(), 3);
  }
}

TEST(Notices, ACopyThatALongNoticeAllowsIsLeftAlone) {
  NoticeCluster cluster;
  cluster.Start();
  for (int i = 0; i < 3; ++i) cluster.AddMachineForServers();
  cluster.joiners_catch_up = false;
  cluster.copy_speeds = {{4, 0.01}, {5, 0.01}, {6, 0.01}};
  cluster.GiveRingNotice(120s);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Notices, WithNowhereToGoTheJobPausesNearTheEndAndUntilAShardIsSafe) {
  NoticeCluster cluster;
  cluster.setup.continuation = {.allowed = true, .save_every = 1h};
  cluster.Start();
  cluster.GiveRingNotice(120s);
  const Duration paused = cluster.RunUntil([&] { return cluster.Pauses(); }, 120s);
  EXPECT_GT(paused, 90s);
  EXPECT_LT(paused, 100s);
  EXPECT_GT(cluster.stored->cuts(), 0);  // The machines might have gone sooner.
  cluster.AddMachineForServers();
  EXPECT_LT(cluster.RunUntil([&] { return !cluster.Pauses(); }), 5s);
  EXPECT_TRUE(cluster.Holders().contains(4));
}

TEST(Notices, ThePauseEndsWithTheNotice) {
  NoticeCluster cluster;
  cluster.setup.continuation = {.allowed = true, .save_every = 1h};
  cluster.Start();
  cluster.GiveRingNotice(28s);
  ASSERT_LT(cluster.RunUntil([&] { return cluster.Pauses(); }), 5s);
  const Duration pause = cluster.RunUntil([&] { return !cluster.Pauses(); });
  EXPECT_GT(pause, 25s);
  EXPECT_LT(pause, kPromise);
}

TEST(Notices, OnlyACopyThatMayBeLatePausesTheJob) {
  for (const double speed : {0.02, 0.15}) {
    NoticeCluster cluster;
    cluster.setup.continuation = {.allowed = true, .save_every = 1h};
    cluster.Start();
    cluster.AddMachineForServers();
    cluster.joiners_catch_up = false;
    cluster.copy_speeds = {{4, speed}};
    cluster.GiveRingNotice(32s);
    EXPECT_EQ(cluster.RunUntil([&] { return cluster.Pauses(); }, 12s) < 12s, speed < 0.1);
  }
}

TEST(Hosts, TwoReplicasOnOneHostMoveApart) {
  NoticeCluster cluster(/*replicas=*/2);
  cluster.machines[1].report.set_host("host0");
  cluster.Start();
  cluster.AddMachineForServers();
  EXPECT_LT(cluster.UntilHeldOn(3), 10s);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Replaced(), 1);
}

TEST(Hosts, AWorkerMakesWayForAShardThatIsOnOneHost) {
  NoticeCluster cluster;
  for (const int id : {1, 2}) cluster.machines[id].report.set_host("host0");
  cluster.machines[3].report.set_memory_bytes(cluster.planned().server_memory);
  cluster.Start();
  cluster.machines[3].report.set_runs_servers(true);
  cluster.AddMachine().report.set_runs_servers(false);
  EXPECT_LT(cluster.UntilHeldOn(3), 10s);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Worker(0).machine, 4);
  EXPECT_EQ(cluster.Replaced(), 2);
}

}  // namespace
}  // namespace nightjar
