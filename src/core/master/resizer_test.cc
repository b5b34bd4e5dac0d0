// How long a try to resize a job may keep its training paused.
#include <gtest/gtest.h>

#include "core/master/fake_cluster.h"
#include "core/master/state/timeouts.h"
#include "core/table/snapshot_chunk.h"

namespace nightjar {
namespace {

// The fake servers never answer a cut, so every try fails: soon if the tasks pause, and otherwise
// when its patience ends.
class ResizingCluster : public RunningCluster {
 public:
  ResizingCluster() {
    setup.continuation.allowed = true;
    StopMaster();
    for (Machine& machine : machines) {
      machine.report.set_memory_bytes(uint64_t{4} << 30);
      machine.report.set_disk_bytes(uint64_t{100} << 30);
    }
    StartMaster();
    Run(5s);
    edit = [this](pb::Control& message) {
      if (tasks_pause && message.has_worker_report())
        message.mutable_worker_report()->set_paused_for(stored->pause());
    };
    master->RequestServers(6);
  }

  Duration NextPause() {
    EXPECT_LT(RunUntil([this] { return stored->pause() != 0; }, 5min), 5min);
    return RunUntil([this] { return stored->pause() == 0; }, 5min);
  }

  bool tasks_pause = false;
};

TEST(Resizer, ATryThatRanOutOfTimeGivesTheNextTwiceAsLong) {
  ResizingCluster cluster;
  EXPECT_NEAR(Seconds(cluster.NextPause()), 10, 1);
  EXPECT_NEAR(Seconds(cluster.NextPause()), 20, 1);
  EXPECT_NEAR(Seconds(cluster.NextPause()), 40, 1);
}

TEST(Resizer, TriesThatFailSoonGiveTheNextNoMoreTime) {
  ResizingCluster cluster;
  cluster.tasks_pause = true;
  for (int i = 0; i < 3; ++i) ASSERT_LT(cluster.NextPause(), kOneFault);
  cluster.tasks_pause = false;
  EXPECT_NEAR(Seconds(cluster.NextPause()), 10, 1);
}

// A save point that an earlier release made for a resize has only the numbers of servers.
TEST(Resizer, AResizedJobHasTheLayoutAndTheLogsThatItsSavePointNames) {
  pb::JobShape pair;
  pair.set_servers(2);
  pair.set_replicas(2);
  pair.set_snapshot_log_bytes(800);
  pb::SavePoint base;
  base.add_servers(2);
  base.add_servers(4);
  EXPECT_EQ(ShardMap(ShapedBy(pair, base)).servers(), 4);
  EXPECT_EQ(ShapedBy(pair, base).snapshot_log_bytes(), 800);
  base.set_spread_replicas(true);
  base.set_snapshot_log_bytes(400);
  EXPECT_EQ(ShardMap(ShapedBy(pair, base)).servers(), 8);
  EXPECT_EQ(ShapedBy(pair, base).snapshot_log_bytes(), 400);
}

}  // namespace
}  // namespace nightjar
