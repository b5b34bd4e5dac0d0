#include <gtest/gtest.h>

#include "core/master/fake_cluster.h"
#include "core/master/state/listening.h"

namespace nightjar {
namespace {

class DoubtedCluster : public RunningCluster {
 public:
  DoubtedCluster() : RunningCluster({.workers = 2, .servers = 3}) {}

  void FreezeServers() {
    for (const ServerId id : {0, 1, 2}) Freeze(Server(id).machine);
  }
  Duration TimeUntilDoubt() {
    return RunUntil([this] { return fitness == Fitness::kInDoubt; });
  }
  // Likewise, while the master is held up again and again.
  Duration TimeUntilDoubt(Duration paused, Duration running) {
    for (const Time start = now; now - start < 2min;) {
      master_paused = true;
      Run(paused);
      master_paused = false;
      Run(running);
      if (fitness == Fitness::kInDoubt) return now - start;
    }
    return Duration::max();
  }
  void StallTasksFrom(TaskIndex first) {
    edit = [first, stalled = tasks](pb::Control& message) {
      const TaskIndex task = message.worker_report().task();
      if (message.has_worker_report() && task >= first) {
        message.mutable_worker_report()->set_saved_steps(stalled[task].steps);
      }
    };
  }
};

TEST(SelfCheck, AMasterWhoseJobAdvancesIsProven) {
  DoubtedCluster cluster;
  EXPECT_EQ(cluster.TimeUntilDoubt(), Duration::max());
  EXPECT_EQ(cluster.fitness, Fitness::kProven);
}

TEST(SelfCheck, OneLostMachineRaisesNoDoubt) {
  DoubtedCluster cluster;
  cluster.Freeze(cluster.Server(0).machine);
  EXPECT_EQ(cluster.TimeUntilDoubt(), Duration::max());
}

TEST(SelfCheck, AMasterThatMissesAShardOnWhichTasksSaveDoubtsItselfSoon) {
  DoubtedCluster cluster;
  cluster.FreezeServers();  // The fake workers go on regardless.
  EXPECT_LT(cluster.TimeUntilDoubt(), 8s);
}

TEST(SelfCheck, SoDoesOneThatNeverHeardItOnceItHasHadTimeTo) {
  DoubtedCluster cluster;
  cluster.StopMaster();
  cluster.FreezeServers();
  cluster.StartMaster();
  const Duration took = cluster.TimeUntilDoubt();
  EXPECT_GT(took, 3s);
  EXPECT_LT(took, 6s);
}

TEST(SelfCheck, IfTheTasksMissItTooTheMasterFirstMakesItsVerdicts) {
  DoubtedCluster cluster;
  cluster.StallTasksFrom(0);
  cluster.FreezeServers();
  EXPECT_NEAR(Seconds(cluster.TimeUntilDoubt()), 21, 2);
}

TEST(SelfCheck, ButItDoubtsItselfOnceAShorterWaitIsOver) {
  DoubtedCluster cluster;
  cluster.StopMaster();
  cluster.setup.continuation = {.allowed = true, .after = 10s};
  cluster.StartMaster();
  cluster.Run(10s);
  cluster.StallTasksFrom(0);
  cluster.FreezeServers();
  EXPECT_NEAR(Seconds(cluster.TimeUntilDoubt()), 12, 2);
}

// With the last of these, the master never counts as paused, but its clock runs slow.
constexpr std::array<std::pair<Duration, Duration>, 3> kHoldUps = {
    {{1500ms, 100ms}, {600ms, 1400ms}, {400ms, 50ms}}};

TEST(SelfCheck, AMasterThatIsHeldUpStaysWhileEveryTaskAdvances) {
  for (const auto& [paused, running] : kHoldUps) {
    DoubtedCluster cluster;
    EXPECT_EQ(cluster.TimeUntilDoubt(paused, running), Duration::max());
  }
}

TEST(SelfCheck, AMasterThatIsHeldUpDoubtsItselfOnceOneTaskStandsStill) {
  for (const auto& [paused, running] : kHoldUps) {
    DoubtedCluster cluster;
    cluster.StallTasksFrom(1);
    EXPECT_LT(cluster.TimeUntilDoubt(paused, running), 15s);
  }
}

TEST(SelfCheck, PausesThatLeaveTimeForAVerdictRaiseNoDoubt) {
  DoubtedCluster cluster;
  cluster.StallTasksFrom(1);
  EXPECT_EQ(cluster.TimeUntilDoubt(20s, 4s), Duration::max());
}

TEST(SelfCheck, ASlowStoreRaisesNoDoubt) {
  DoubtedCluster cluster;
  cluster.StallTasksFrom(1);
  for (int save = 0; save < 20; ++save) {
    cluster.store_stalled = true;
    cluster.Run(5s);
    cluster.store_stalled = false;
    cluster.Run(100ms);
    ASSERT_NE(cluster.fitness, Fitness::kInDoubt);
  }
}

}  // namespace
}  // namespace nightjar
