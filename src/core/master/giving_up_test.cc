#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

// A job of three servers and two workers that may be continued.
class ContinuableCluster : public RunningCluster {
 public:
  explicit ContinuableCluster(ContinuationPolicy policy = {.allowed = true}, uint32_t size = 10)
      : RunningCluster({.workers = 2, .servers = 3, .machines = size}) {
    StopMaster();
    for (Machine& machine : machines) {
      machine.report.set_memory_bytes(uint64_t{4} << 30);
      machine.report.set_disk_bytes(uint64_t{100} << 30);
    }
    setup.continuation = std::move(policy);
    StartMaster();
    Run(5s);
    for (const ServerId id : {0, 1, 2}) ring.push_back(Server(id).machine);
  }

  void FreezeRing(bool frozen = true) {
    for (const size_t machine : ring) Freeze(machine, frozen);
  }
  bool HasFailed() const { return stored->summary().state() == pb::JobStatus::FAILED; }
  bool IsContinued() const { return HasFailed() && stored->summary().has_continuation(); }
  double SecondsUntilFailure() {
    return std::chrono::duration<double>(RunUntil([this] { return HasFailed(); }, 30min)).count();
  }

  std::vector<size_t> ring;
};

TEST(GivingUp, ALostRingGetsAMinute) {
  ContinuableCluster cluster;
  cluster.FreezeRing();
  EXPECT_NEAR(cluster.SecondsUntilFailure(), 62, 2);
  ASSERT_TRUE(cluster.IsContinued());
  const pb::Continuation& continuation = cluster.stored->summary().continuation();
  EXPECT_EQ(continuation.cause(), "all copies of shard 0 are gone: none came back within 60 s");
  EXPECT_EQ(continuation.rows_trained_again(), cluster.stored->summary().rows_trained());
  EXPECT_EQ(continuation.agents(), 7);
}

TEST(GivingUp, OverFiveMinutesOfWorkGetFiveMinutes) {
  ContinuableCluster cluster;
  cluster.Run(301s);
  cluster.FreezeRing();
  EXPECT_NEAR(cluster.SecondsUntilFailure(), 302, 2);
  EXPECT_TRUE(cluster.IsContinued());
}

TEST(GivingUp, TheSilenceOfMostMachinesGetsFiveMinutes) {
  ContinuableCluster cluster;
  cluster.FreezeRing();
  for (size_t machine = 9, frozen = 0; frozen < 2; --machine) {
    if (std::ranges::count(cluster.ring, machine) > 0) continue;
    cluster.Freeze(machine);
    ++frozen;
  }
  EXPECT_NEAR(cluster.SecondsUntilFailure(), 302, 2);
  EXPECT_TRUE(cluster.IsContinued());
}

TEST(GivingUp, MachinesThatComeBackDoNotShortenTheWaitForTheOthers) {
  for (const bool is_new_master : {false, true}) {
    ContinuableCluster cluster;
    for (size_t machine = 0; machine < 10; ++machine) {
      if (machine != cluster.Worker(0).machine) cluster.Freeze(machine);
    }
    cluster.Run(100s);
    for (size_t machine = 0; machine < 10; ++machine) {
      if (std::ranges::count(cluster.ring, machine) == 0) cluster.Freeze(machine, false);
    }
    if (is_new_master) {
      cluster.StopMaster();
      cluster.StartMaster();
    }
    EXPECT_NEAR(cluster.SecondsUntilFailure(), 202, 3);
  }
}

TEST(GivingUp, ANewMasterGoesOnWithTheWaitUnlessTheJobWasResumed) {
  for (const bool resumed : {false, true}) {
    ContinuableCluster cluster;
    cluster.FreezeRing();
    cluster.Run(30s);
    cluster.StopMaster();
    cluster.setup.run += resumed ? 1 : 0;
    cluster.StartMaster();
    EXPECT_NEAR(cluster.SecondsUntilFailure(), resumed ? 60 : 32, 2);
  }
}

TEST(GivingUp, ANewMasterListensForTenSecondsHoweverLongTheLastOneWaited) {
  ContinuableCluster cluster;
  cluster.FreezeRing();
  cluster.Run(58s);
  cluster.StopMaster();
  cluster.StartMaster();
  EXPECT_NEAR(cluster.SecondsUntilFailure(), 10.5, 0.6);
}

TEST(GivingUp, ANewMasterKnowsThatMostMachinesFellSilentThoughSomeHadNoWork) {
  ContinuableCluster cluster;
  cluster.FreezeRing();
  for (size_t machine = 9, frozen = 0; frozen < 2; --machine) {
    if (std::ranges::count(cluster.ring, machine) > 0) continue;
    cluster.Freeze(machine);
    ++frozen;
  }
  cluster.Run(30s);
  cluster.StopMaster();
  cluster.StartMaster();
  EXPECT_NEAR(cluster.SecondsUntilFailure(), 272, 2);
}

TEST(GivingUp, NotBeforeTheDelegatesKnowOfTheMastersDoubt) {
  ContinuableCluster cluster({.allowed = true, .after = 10s});
  cluster.has_shown_doubt = false;
  cluster.FreezeRing();
  cluster.Run(60s);
  EXPECT_FALSE(cluster.HasFailed());
  cluster.has_shown_doubt = true;
  EXPECT_LT(cluster.SecondsUntilFailure(), 2);
}

TEST(GivingUp, TheUsersWaitTakesThePlaceOfBoth) {
  for (const int seconds : {10, 900}) {
    ContinuableCluster cluster({.allowed = true, .after = seconds * 1s});
    cluster.FreezeRing();
    EXPECT_NEAR(cluster.SecondsUntilFailure(), seconds + 2, 2);
    EXPECT_TRUE(cluster.IsContinued());
  }
}

TEST(GivingUp, AJobThatMayNotBeContinuedFailsAfterFiveMinutes) {
  ContinuableCluster cluster({.advice = "Ask for it"});
  cluster.FreezeRing();
  EXPECT_NEAR(cluster.SecondsUntilFailure(), 302, 2);
  EXPECT_FALSE(cluster.IsContinued());
  EXPECT_THAT(cluster.Status().explanation(), testing::EndsWith("300 s. Ask for it"));
}

TEST(GivingUp, DisksThatAreAllBackAndEmptyGetNoWait) {
  ContinuableCluster cluster;
  for (const size_t machine : cluster.ring) cluster.Reboot(machine, /*keep_disks=*/false);
  EXPECT_LT(cluster.SecondsUntilFailure(), 5);
  EXPECT_TRUE(cluster.IsContinued());
}

TEST(GivingUp, WithoutRoomTheJobWaitsForItsMachines) {
  ContinuableCluster cluster({.allowed = true}, /*size=*/4);
  cluster.FreezeRing();
  cluster.Run(20min);
  EXPECT_FALSE(cluster.HasFailed());
  EXPECT_THAT(cluster.Status().explanation(), HasSubstr("once machines have room"));
  cluster.FreezeRing(false);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Whole(); }), 30s);
  cluster.Run(10s);
  EXPECT_FALSE(cluster.HasFailed());
}

TEST(GivingUp, MachinesThatRestartAfterALongWaitGetTimeToReadTheirDisks) {
  for (const Duration gap : {0s, 1s, 20s}) {
    ContinuableCluster cluster({.allowed = true}, /*size=*/4);
    cluster.FreezeRing();
    cluster.Run(10min);
    for (const size_t machine : cluster.ring) {
      cluster.Freeze(machine, false);
      cluster.Reboot(machine);
      if (machine == cluster.ring[0]) cluster.Run(gap);
    }
    cluster.Run(30s);
    EXPECT_FALSE(cluster.HasFailed()) << cluster.Status().explanation();
    EXPECT_TRUE(cluster.Whole());
  }
}

// The verdict on the silent replica takes 10 s, and longer if most machines are silent.
TEST(GivingUp, AShortWaitLetsALoneDiskBeRead) {
  for (const bool is_new_master : {false, true}) {
    for (const bool most_are_silent : {false, true}) {
      ContinuableCluster cluster({.allowed = true, .after = 10s}, /*size=*/12);
      cluster.joiners_catch_up = false;
      for (const size_t machine : {cluster.ring[2], cluster.ring[1]}) {
        cluster.Freeze(machine);
        cluster.Run(8s);
      }
      cluster.Freeze(cluster.ring[0]);
      for (TaskIndex task = 0; most_are_silent && task < 2; ++task)
        cluster.Freeze(cluster.Worker(task).machine);
      cluster.Freeze(cluster.ring[1], false);
      cluster.Reboot(cluster.ring[1]);
      if (is_new_master) {
        cluster.StopMaster();
        cluster.StartMaster();
      }
      cluster.joiners_catch_up = true;
      cluster.Run(60s);
      EXPECT_FALSE(cluster.HasFailed()) << is_new_master << most_are_silent;
    }
  }
}

TEST(GivingUp, AResizedJobRemovesNoSavePointWhileItMayFallBack) {
  FakeCluster cluster;
  cluster.setup.continuation.has_fallback = true;
  cluster.setup.origin.set_cuts(5);
  for (size_t id = 0; id < cluster.machines.size(); ++id) cluster.Freeze(id);
  cluster.StartMaster();
  cluster.Run(5s);
  EXPECT_EQ(cluster.sweeps, 0);
  for (size_t id = 0; id < cluster.machines.size(); ++id) cluster.Freeze(id, false);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.sweeps > 0; }), 30s);
  EXPECT_TRUE(cluster.stored->opened());
}

TEST(GivingUp, DisksThatAreHereAndKeepFailingAreNotGivenUp) {
  ContinuableCluster cluster;
  const auto has_failed = [&] {
    for (FakeCluster::Process& process : cluster.processes) process.disk_failed = true;
    return cluster.HasFailed();
  };
  EXPECT_LT(cluster.RunUntil(has_failed, 10min), 10min);
  EXPECT_FALSE(cluster.IsContinued());
}

}  // namespace
}  // namespace nightjar
