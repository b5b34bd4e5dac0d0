#include <gmock/gmock.h>

#include <csignal>

#include "core/master/fake_cluster.h"
#include "core/master/state/state_store.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

std::vector<size_t> ServerMachines(FakeCluster& cluster) {
  return {cluster.Server(0).machine, cluster.Server(1).machine, cluster.Server(2).machine};
}

Duration TimeToBeWhole(FakeCluster& cluster) {
  cluster.Run(100ms);
  return cluster.RunUntil([&] { return cluster.Whole(); });
}

TEST(Membership, NewAttemptJoinsOnItsOwnDiskAndLeadsOnceCaughtUp) {
  RunningCluster cluster;
  const size_t machine = cluster.Server(0).machine;
  cluster.joiners_catch_up = false;
  cluster.Exit(cluster.Server(0), SIGKILL);
  cluster.Run(50ms);
  EXPECT_EQ(cluster.Config(0).primary().server(), 1);
  EXPECT_EQ(cluster.Config(0).term(), 2);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Server(0).machine, machine);
  EXPECT_EQ(cluster.Status().degraded_shards(), 3);
  cluster.joiners_catch_up = true;
  EXPECT_LT(TimeToBeWhole(cluster), 1s);
}

void EditReplicas(FakeCluster& cluster, const std::function<void(pb::ReplicaReport&)>& edit) {
  cluster.edit = [edit](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas())
      edit(replica);
  };
}

TEST(Membership, CatchingUpCountsOnlyInItsEpoch) {
  RunningCluster cluster;
  EditReplicas(cluster, [](pb::ReplicaReport& replica) { replica.set_epoch(1); });
  cluster.Exit(cluster.Server(1), SIGKILL);
  cluster.Run(3s);
  EXPECT_EQ(cluster.Config(0).epoch(), 2);
  EXPECT_EQ(cluster.Config(0).joining_size(), 1);
}

TEST(Membership, JoinerThatHoldsCommitsIsDroppedByANewEpoch) {
  RunningCluster cluster;
  cluster.joiners_catch_up = false;
  cluster.Exit(cluster.Server(1), SIGKILL);
  cluster.Run(3s);
  EditReplicas(cluster, [&](pb::ReplicaReport& replica) {
    if (replica.shard() != 0 || replica.epoch() != 2) return;
    replica.set_commit_wait_ms(900);
    *replica.mutable_lagging() = cluster.Config(0).joining();
  });
  cluster.Run(1s);
  EXPECT_EQ(cluster.Config(0).epoch(), 3);
  EXPECT_EQ(cluster.Config(0).term(), 1);
}

TEST(Recovery, OldDiskThatLacksAWitnessedStepNeverLeads) {
  RunningCluster cluster({.servers = 3});
  constexpr uint64_t kOnDisk = 1000000;  // More than was published.
  EditReplicas(cluster, [&](pb::ReplicaReport& replica) {
    for (pb::TaskMark& mark : *replica.mutable_marks()) mark.set_steps(kOnDisk);
  });
  cluster.edit = [&, old_disks = cluster.edit](pb::Control& message) {
    old_disks(message);
    if (!message.has_worker_report()) return;
    message.mutable_worker_report()->add_shard_waits()->set_saved_steps(kOnDisk + 1);
  };
  const auto machines = ServerMachines(cluster);
  for (const size_t machine : machines) cluster.Reboot(machine, machine == machines[0]);
  cluster.Run(2s);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("all copies of shard 0 are gone"));
  EXPECT_EQ(cluster.Config(0).term(), 1);
}

TEST(Membership, FailedDiskMovesItsServer) {
  RunningCluster cluster;
  const size_t machine = cluster.Server(1).machine;
  cluster.Server(1).disk_failed = true;
  cluster.Run(1s);
  EXPECT_NE(cluster.Server(1).machine, machine);
  EXPECT_TRUE(cluster.Whole());
  EXPECT_THAT(cluster.Status().timeline(0).detail(), HasSubstr("no space left"));
}

TEST(Membership, DisksThatKeepFailingFailTheJobOnceAShardHasNotCommittedForMinutes) {
  RunningCluster cluster;
  const auto spoil = [&](std::initializer_list<ServerId> ids, Duration limit) {
    cluster.RunUntil(
        [&] {
          for (const ServerId id : ids) {
            if (auto* server = cluster.Find(kServer, id)) server->disk_failed = true;
          }
          return cluster.master->outcome().has_value();
        },
        limit);
  };
  spoil({1}, 60s);
  EXPECT_FALSE(cluster.master->outcome());
  for (ShardId shard = 0; shard < 3; ++shard) EXPECT_GE(cluster.Config(shard).in_sync_size(), 2);
  spoil({1, 2}, 290s);
  EXPECT_FALSE(cluster.master->outcome());
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("no space left"));
  spoil({1, 2}, 20s);
  EXPECT_EQ(cluster.Status().state(), pb::JobStatus::FAILED);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("no space left"));
}

TEST(Recovery, SilentLastReplicasAreKept) {
  RunningCluster cluster({.servers = 6, .machines = 14});
  const auto machines = ServerMachines(cluster);
  for (const size_t machine : machines) cluster.Freeze(machine);
  cluster.Run(60s);
  EXPECT_EQ(cluster.Config(0).in_sync_size(), 3);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("shard 0 cannot commit"));
  for (const size_t machine : machines) cluster.Freeze(machine, false);
  EXPECT_LT(TimeToBeWhole(cluster), 2s);
}

TEST(Recovery, ResumesAfterEveryMachineLosesPower) {
  RunningCluster cluster;
  cluster.StopMaster();
  for (size_t id = 0; id < cluster.machines.size(); ++id) cluster.Reboot(id);
  cluster.StartMaster();
  EXPECT_LT(TimeToBeWhole(cluster), 1s);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Running(kWorker, 3) == 2; }), 1s);
}

// Every process ends, and of these machines only the first few come back.
void Outage(FakeCluster& cluster, const std::vector<size_t>& servers, size_t returning) {
  cluster.StopMaster();
  for (size_t id = 0; id < cluster.machines.size(); ++id) cluster.Reboot(id);
  for (size_t i = returning; i < servers.size(); ++i) cluster.Freeze(servers[i]);
  cluster.StartMaster();
}

TEST(Recovery, LoneDiskNeverLeadsAndTheJobResumesWithASecond) {
  for (const uint32_t replicas : {2, 3}) {
    RunningCluster cluster({.servers = replicas});
    std::vector<size_t> machines(replicas);
    for (ServerId id = 0; id < replicas; ++id) machines[id] = cluster.Server(id).machine;
    Outage(cluster, machines, 1);
    cluster.Run(290s);
    EXPECT_THAT(cluster.Status().explanation(), HasSubstr("server 1 on host"));
    EXPECT_FALSE(cluster.master->outcome());
    cluster.Run(15s);
    EXPECT_EQ(cluster.Status().state(), pb::JobStatus::FAILED);
    EXPECT_THAT(cluster.Status().explanation(), HasSubstr("of waiting for the disk of server 1"));
    EXPECT_EQ(cluster.Config(0).term(), 1);
    EXPECT_TRUE(cluster.publications.empty());
    ReopenJob(*cluster.stored);
    Outage(cluster, machines, 2);
    EXPECT_LT(TimeToBeWhole(cluster), 12s);
  }
}

TEST(Recovery, SilentReplicasAreNotGivenUpForALoneDisk) {
  RunningCluster cluster({.servers = 3});
  const auto machines = ServerMachines(cluster);
  for (const size_t machine : machines) cluster.Freeze(machine);
  cluster.Run(2s);
  cluster.Reboot(machines[0]);
  cluster.Run(100s);
  EXPECT_EQ(cluster.Config(0).term(), 1);
  cluster.Freeze(machines[1], false);
  EXPECT_LT(TimeToBeWhole(cluster), 3s);
  EXPECT_EQ(cluster.Running(kServer, 1), 1);
}

TEST(Recovery, EmptyDiskVouchesForNoOther) {
  RunningCluster cluster({.servers = 3});
  const auto machines = ServerMachines(cluster);
  cluster.machines[machines[1]].disks_with_data.clear();
  Outage(cluster, machines, 2);
  cluster.Run(100s);
  EXPECT_THAT(cluster.Status().explanation(),
              HasSubstr("one disk alone may be out of date, so it waits for the disk of server 2"));
  EXPECT_EQ(cluster.Config(0).term(), 1);
  cluster.Reboot(machines[2]);
  EXPECT_LT(TimeToBeWhole(cluster), 2s);
}

TEST(Recovery, DisksThatCannotBeReadShowTheirError) {
  RunningCluster cluster({.servers = 3});
  EditReplicas(cluster, [](pb::ReplicaReport& replica) {
    replica.set_state(pb::ReplicaReport::FAILED);
    replica.set_error("format version 2");
  });
  Outage(cluster, {}, 0);
  cluster.Run(10s);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("format version 2"));
  cluster.Run(300s);
  EXPECT_EQ(cluster.Status().state(), pb::JobStatus::FAILED);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("format version 2"));
}

TEST(Recovery, StatusSaysThatALoneDiskOfTwoNeedsTheOther) {
  RunningCluster cluster({.servers = 2, .replicas = 2});
  const size_t back = cluster.Server(1).machine;
  cluster.Freeze(cluster.Server(0).machine);
  cluster.Freeze(back);
  cluster.Run(2s);
  cluster.Reboot(back);
  cluster.Run(60s);
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("one disk alone may be out of date"));
}

TEST(Recovery, UnreadableDisksAreWaitedForOnlyIfNoOtherWillDo) {
  for (const bool all : {false, true}) {
    RunningCluster cluster({.servers = 2, .replicas = 2});
    cluster.edit = [all](pb::Control& message) {
      if (!message.has_server_report()) return;
      if (!all && message.server_report().member().server() != 0) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        replica.set_state(pb::ReplicaReport::LOADING);
        replica.set_unreadable(true);
        replica.set_error("Input/output error");
      }
    };
    for (const ServerId server : {0, 1}) cluster.Exit(cluster.Server(server), SIGKILL);
    cluster.Run(20s);
    EXPECT_EQ(cluster.Config(0).has_primary(), !all);
    EXPECT_EQ(cluster.Config(0).primary().server(), all ? 0 : 1);
    if (all) {
      EXPECT_THAT(cluster.Status().explanation(), HasSubstr("Input/output error"));
    }
    cluster.edit = nullptr;
    EXPECT_LT(TimeToBeWhole(cluster), 5s);
  }
}

// Leaves server 0 in sync alone, with 5 entries committed, and then restarts it with `on_disk`.
bool LastReplicaLeadsAgain(uint64_t on_disk, bool had_company_since) {
  RunningCluster cluster({.servers = 2});
  const size_t machine = cluster.Server(0).machine;
  EditReplicas(cluster, [&](pb::ReplicaReport& replica) {
    if (replica.serving()) replica.set_committed(5);
    if (!replica.has_last()) return;
    replica.mutable_last()->set_term(1);
    replica.mutable_last()->set_index(replica.state() == pb::ReplicaReport::IDLE ? on_disk : 6);
  });
  cluster.joiners_catch_up = false;
  cluster.Freeze(cluster.Server(1).machine);
  cluster.Run(10s);
  cluster.joiners_catch_up = had_company_since;
  cluster.Run(2s);
  const uint64_t term = cluster.Config(0).term();
  Outage(cluster, {machine, cluster.Server(1).machine}, 1);
  return cluster.RunUntil([&] { return cluster.Config(0).term() > term; }) < 10s;
}

TEST(Recovery, LoneDiskLeadsIfNothingCanHaveBeenCommittedBeyondIt) {
  EXPECT_TRUE(LastReplicaLeadsAgain(5, false));
  EXPECT_FALSE(LastReplicaLeadsAgain(4, false));
  EXPECT_FALSE(LastReplicaLeadsAgain(6, true));
}

TEST(Recovery, DrainedDiskStandsInUntilItsSuccessorHasTheShard) {
  RunningCluster cluster({.servers = 2, .replicas = 2});
  const size_t drained = cluster.Server(0).machine;
  const size_t other = cluster.Server(1).machine;
  EditReplicas(cluster, [&](pb::ReplicaReport& replica) {
    if (replica.has_last())
      replica.mutable_last()->set_term(cluster.Config(replica.shard()).term());
  });
  cluster.joiners_catch_up = false;
  cluster.machines[drained].report.set_draining(true);
  cluster.Run(10s);
  ASSERT_NE(cluster.Server(0).machine, drained);
  cluster.Freeze(other);
  const auto leads = [&] {
    return cluster.Config(0).has_primary() && cluster.Config(0).primary().server() == 0;
  };
  EXPECT_LT(cluster.RunUntil(leads), 20s);
  cluster.Run(10s);
  ASSERT_TRUE(leads());
  EXPECT_EQ(cluster.Server(0).machine, drained);
  EXPECT_EQ(cluster.Server(0).attempt(), 3);
  cluster.joiners_catch_up = true;
  EXPECT_LT(cluster.RunUntil([&] { return cluster.machines[drained].disks.empty(); }), 4s);
  EXPECT_LT(TimeToBeWhole(cluster), 2s);
}

// The others still looked alive when it was dropped, so they may have committed without it.
TEST(Recovery, DroppedDiskNeverLeads) {
  RunningCluster cluster({.servers = 3});
  const auto machines = ServerMachines(cluster);
  for (const size_t machine : machines) cluster.Freeze(machine);
  cluster.Reboot(machines[0]);
  cluster.RunUntil([&] { return cluster.Config(0).term() > 1; });
  const auto leads = [&] { return cluster.Config(0).primary().server() == 0; };
  EXPECT_EQ(cluster.RunUntil(leads, 100s), Duration::max());
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("shard 0 cannot commit"));
  for (const size_t machine : machines) cluster.Freeze(machine, false);
  EXPECT_LT(TimeToBeWhole(cluster), 2s);
}

TEST(Recovery, TwoDisksWaitOnlyOnceForAThirdThatNeverReturns) {
  RunningCluster cluster({.servers = 3});
  const auto machines = ServerMachines(cluster);
  cluster.StopMaster();
  for (size_t id = 0; id < cluster.machines.size(); ++id) {
    id == machines[2] ? cluster.Freeze(id) : cluster.Reboot(id);
  }
  cluster.StartMaster();
  const Duration wait = cluster.RunUntil([&] { return cluster.Config(0).term() > 1; });
  EXPECT_GE(wait, 8s);
  EXPECT_LT(wait, 11s);
  EXPECT_LT(TimeToBeWhole(cluster), 1s);
}

TEST(Recovery, DisksThatLackACommittedEntryWaitForAnother) {
  for (const bool primary_said_so : {true, false}) {
    RunningCluster cluster({.servers = 3});
    const auto machines = ServerMachines(cluster);
    EditReplicas(cluster, [&](pb::ReplicaReport& replica) {
      if (replica.serving() == primary_said_so)
        replica.set_committed(2);  // Else the damaged disk does.
    });
    cluster.Run(2s);
    Outage(cluster, machines, 2);
    cluster.Run(100s);
    EXPECT_THAT(cluster.Status().explanation(), HasSubstr("has its log through entry 2"));
    EXPECT_EQ(cluster.Config(0).term(), 1);
    cluster.edit = [](pb::Control& message) {
      if (message.server_report().member().server() != 2) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        if (replica.has_last()) replica.mutable_last()->set_index(2);
      }
    };
    cluster.Reboot(machines[2]);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Config(0).term() > 1; }), 15s);
    EXPECT_EQ(cluster.Config(0).primary().server(), 2);
  }
}

TEST(Recovery, EmptyDisksWaitForTheOneThatHasTheData) {
  RunningCluster cluster({.servers = 3});
  const auto machines = ServerMachines(cluster);
  cluster.Freeze(machines[2]);
  cluster.Reboot(machines[0], false);
  cluster.Reboot(machines[1], false);
  cluster.Run(100s);
  EXPECT_FALSE(cluster.master->outcome());
  cluster.Reboot(machines[2]);
  EXPECT_LT(TimeToBeWhole(cluster), 10s);
  EXPECT_EQ(cluster.Server(2).machine, machines[2]);
}

// Shard 0's only disk is server 1's, on the machine that server 2 has since taken. Server 1 can go
// back there only by leaving shard 1 without a replica for a while.
TEST(Recovery, ServersSwapMachinesToReachTheLastDisk) {
  RunningCluster cluster({.servers = 3, .machines = 3, .cores = 8, .replicas = 2});
  const auto machines = ServerMachines(cluster);
  cluster.StopMaster();
  pb::MasterState& state = *cluster.stored;
  state.mutable_shards(0)->mutable_in_sync_disks(1)->set_machine(machines[2]);
  state.mutable_shards(0)->mutable_config()->mutable_in_sync()->RemoveLast();
  cluster.machines[machines[2]].disks.insert(1);
  cluster.machines[machines[2]].disks_with_data.insert(1);
  cluster.edit = [&](pb::Control& message) {
    if (message.server_report().member().attempt() != 1) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      if (replica.shard() != 0) continue;
      replica.clear_last();
      replica.clear_marks();
    }
  };
  cluster.Reboot(machines[0], false);
  cluster.StartMaster();
  cluster.RunUntil([&] { return !cluster.Config(0).has_primary(); });
  EXPECT_LT(TimeToBeWhole(cluster), 20s);
  EXPECT_LT(cluster.Replaced(), 12);
}

// Server 1 has a disk of shard 0 on one machine, and of shard 1 on another, where it starts.
TEST(Recovery, LoneDiskWaitsWhileAnotherShardHasTheServerOfItsPeer) {
  RunningCluster cluster({.servers = 3, .replicas = 2});
  const size_t earlier = cluster.machines.size() - 1;
  cluster.StopMaster();
  cluster.stored->mutable_shards(0)->mutable_in_sync_disks(1)->set_machine(earlier);
  cluster.machines[earlier].disks = cluster.machines[earlier].disks_with_data = {1};
  for (size_t id = 0; id < cluster.machines.size(); ++id) cluster.Reboot(id);
  cluster.StartMaster();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Config(0).term() > 1; }), 12s);
  EXPECT_EQ(cluster.Server(1).machine, earlier);
}

// Each shard has one disk where its server starts, and the other where that server ran before.
TEST(Recovery, ShardsThatNeedEachOthersServersTakeTurns) {
  RunningCluster cluster({.servers = 3, .replicas = 2});
  cluster.StopMaster();
  for (int shard = 0; shard < 3; ++shard) {
    pb::ReplicaDisk& disk = *cluster.stored->mutable_shards(shard)->mutable_in_sync_disks(1);
    disk.set_machine(cluster.machines.size());
    FakeCluster::Machine& earlier = cluster.AddMachine();
    earlier.disks = earlier.disks_with_data = {disk.server()};
    cluster.stored->add_machines()->set_name(earlier.report.name());
  }
  Outage(cluster, {}, 0);
  cluster.RunUntil([&] { return !cluster.Config(0).has_primary(); });
  EXPECT_LT(TimeToBeWhole(cluster), 20s);
}

// Server 0's machine has been frozen for 10 s, and no other could take the server.
class SetAside : public testing::Test, protected RunningCluster {
 protected:
  SetAside() : RunningCluster({.workers = 1, .servers = 3, .machines = 3, .cores = 8}) {
    Freeze(away_);
    FakeCluster::Run(10s);
  }
  AttemptNumber attempt() const { return stored->servers(0).attempt().number(); }

  const size_t away_ = Server(0).machine;
};

TEST_F(SetAside, AServerLeavesItsShardsAndReturnsAsTheSameProcess) {
  EXPECT_EQ(Config(0).primary().server(), 1);
  EXPECT_EQ(Config(0).in_sync_size() + Config(0).joining_size(), 2);
  EXPECT_THAT(Status().DebugString(), HasSubstr("unless it returns, server 0 needs a machine"));
  joiners_catch_up = false;
  Freeze(away_, false);
  Server(0).muted = true;  // Its agent is heard first.
  FakeCluster::Run(2s);
  Server(0).muted = false;
  FakeCluster::Run(2s);
  EXPECT_EQ(Config(0).joining_size(), 1);
  joiners_catch_up = true;
  EXPECT_LT(TimeToBeWhole(*this), 3s);
  EXPECT_EQ(attempt(), 1);
}

TEST_F(SetAside, AServerOutlastsAChangeOfMaster) {
  StopMaster();
  StartMaster();
  FakeCluster::Run(30s);
  Freeze(away_, false);
  EXPECT_LT(TimeToBeWhole(*this), 3s);
  EXPECT_EQ(attempt(), 1);
}

TEST_F(SetAside, AServerIsReplacedOnceAMachineJoins) {
  AddMachine();
  EXPECT_LT(TimeToBeWhole(*this), 3s);
  EXPECT_EQ(attempt(), 2);
}

TEST_F(SetAside, AServerIsReplacedIfItStaysSilentOnAMachineThatWakes) {
  Freeze(away_, false);
  Server(0).muted = true;
  EXPECT_LT(RunUntil([this] { return Config(0).in_sync_size() == 3; }), 10s);
  EXPECT_EQ(attempt(), 2);
}

// No peer misses a withdrawn server, and with most servers silent the master doubts its hearing.
TEST(Recovery, WithdrawnServersAreReplacedAfterAChangeOfMasterOrAPause) {
  for (const bool master_changes : {true, false}) {
    RunningCluster cluster({.servers = 3});
    const std::vector<size_t> machines = ServerMachines(cluster);
    cluster.Freeze(machines[1]);
    cluster.Freeze(machines[2]);
    ASSERT_LT(cluster.RunUntil([&] { return cluster.Config(0).in_sync_size() == 1; }), 5s);
    ASSERT_EQ(cluster.Replaced(), 0);
    cluster.edit = [&](pb::Control& message) {
      if (!message.has_server_report() || !cluster.Config(0).joining().empty()) return;
      pb::ServerReport& report = *message.mutable_server_report();
      report.clear_silent_servers();
      // More was committed after the last reports of the lost servers.
      for (auto& replica : *report.mutable_replicas()) replica.mutable_commit_limit()->set_index(2);
    };
    master_changes ? cluster.StopMaster() : cluster.Freeze(machines[0]);
    cluster.Run(3s);
    master_changes ? cluster.StartMaster() : cluster.Freeze(machines[0], false);
    EXPECT_LT(TimeToBeWhole(cluster), 15s) << master_changes;
  }
}

// No member reports, so the shard keeps a configuration that looks as if it could commit.
TEST(Recovery, ASyncNoteProvesADiskWhileTheOtherReplicaIsSilent) {
  for (const uint64_t noted : {1, 2}) {
    RunningCluster cluster({.servers = 2, .replicas = 2});
    cluster.StopMaster();
    cluster.Freeze(cluster.Server(1).machine);
    cluster.Exit(cluster.Server(0), SIGKILL);
    EditReplicas(cluster, [&](pb::ReplicaReport& replica) {
      replica.mutable_predecessor()->set_attempt(1);
      replica.mutable_predecessor()->mutable_position()->set_index(noted);
    });
    cluster.StartMaster();
    cluster.Run(20s);
    const bool disk_is_whole = noted == 1;
    EXPECT_EQ(cluster.Config(0).primary().attempt() == 2, disk_is_whole);
  }
}

// The successor is no member yet, so nobody misses the other two.
TEST(Recovery, AProvenDiskLeadsThoughMostServersAreSilent) {
  RunningCluster cluster({.servers = 3});
  cluster.StopMaster();
  for (const ServerId lost : {1, 2}) cluster.Freeze(cluster.Server(lost).machine);
  cluster.Exit(cluster.Server(0), SIGKILL);
  cluster.edit = [](pb::Control& message) {
    if (!message.has_server_report() || message.server_report().member().server() != 0) return;
    message.mutable_server_report()->clear_silent_servers();
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      replica.mutable_predecessor()->set_attempt(1);
      replica.mutable_predecessor()->mutable_position()->set_index(1);
    }
  };
  cluster.StartMaster();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Config(0).primary().attempt() == 2; }), 25s);
  EXPECT_LT(TimeToBeWhole(cluster), 3s);
}

TEST(Recovery, AllReplicasGoneFailsTheJob) {
  for (const bool machines_return : {true, false}) {
    RunningCluster cluster;
    for (const size_t machine : ServerMachines(cluster)) {
      machines_return ? cluster.Reboot(machine, false) : cluster.Freeze(machine);
    }
    cluster.Run(machines_return ? 1s : 305s);
    EXPECT_THAT(cluster.Status().explanation(), HasSubstr("all copies of shard 0 are gone"));
    EXPECT_TRUE(cluster.publications.empty());
  }
}

}  // namespace
}  // namespace nightjar
