// When a task that others wait for at the staleness bound is itself to blame.
#include <gtest/gtest.h>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// Every shard says that reads wait for task 1, and all other tasks wait for this share of the time.
class HeldBackCluster : public RunningCluster {
 public:
  explicit HeldBackCluster(double share) {
    Run(10s);
    edit = [this, share, began = now](pb::Control& message) {
      if (message.has_worker_report()) {
        pb::WorkerReport& report = *message.mutable_worker_report();
        if (report.task() != 1) report.set_waited_ms(share * ToMilliseconds(now - began));
        if (report.task() == 1 && lacks_grants) report.set_known_splits(report.reading_split());
      }
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        replica.add_holding_tasks(1);
        replica.set_commit_wait_ms(commit_wait_ms);
      }
    };
  }

  Duration TimeToMove() {
    return RunUntil([this] { return Running(kWorker, 1) > 1; }, 30s);
  }

  bool lacks_grants = false;
  uint32_t commit_wait_ms = 0;
};

TEST(SlowWorker, OneAtAQuarterOfTheSpeedMoves) {
  EXPECT_LT(HeldBackCluster(0.75).TimeToMove(), 15s);
}

TEST(SlowWorker, MildLagMayBeChanceAndMustLastLonger) {
  const Duration time = HeldBackCluster(0.57).TimeToMove();
  EXPECT_GT(time, 20s);
  EXPECT_LT(time, 30s);
}

TEST(SlowWorker, OneWhoseStepsCannotCommitStays) {
  HeldBackCluster cluster(0.9);
  cluster.commit_wait_ms = 2000;
  EXPECT_EQ(cluster.TimeToMove(), Duration::max());
}

// The servers' last reports name the task, and nothing takes their place while the shards are down.
TEST(SlowWorker, OneThatOnlyLostServersHaveNamedStays) {
  HeldBackCluster cluster(0.9);
  cluster.Run(2s);
  for (ServerId id = 0; id < FakeShape().servers; ++id) cluster.Freeze(cluster.Server(id).machine);
  cluster.Run(20s);
  EXPECT_EQ(std::ranges::count(cluster.stored->summary().timeline(), pb::Replacement::SLOW,
                               &pb::Replacement::cause),
            0);
}

TEST(SlowWorker, OneThatHasRunOutOfGrantsStays) {
  HeldBackCluster cluster(0.9);
  cluster.lacks_grants = true;
  EXPECT_EQ(cluster.TimeToMove(), Duration::max());
}

}  // namespace
}  // namespace nightjar
