#include <gtest/gtest.h>

#include <csignal>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// Server 1's successor catches up on every shard but one.
void RestartServer1BehindOn(FakeCluster& cluster, ShardId shard) {
  cluster.edit = [shard](pb::Control& message) {
    if (!message.has_server_report()) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      if (replica.shard() == shard) replica.clear_caught_up();
    }
  };
  cluster.Exit(cluster.Server(1), SIGKILL);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Status().degraded_shards(), 1);
}

TEST(Leadership, AServerTakesItsLeadBackOnceItHasCaughtUpOnAllItsShards) {
  RunningCluster cluster;
  RestartServer1BehindOn(cluster, 3);
  EXPECT_EQ(cluster.Config(1).primary().server(), 2);
  cluster.edit = nullptr;
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Whole(); }), 1s);
}

TEST(Leadership, ALostLeadPassesOverAServerThatIsCatchingUp) {
  RunningCluster cluster;
  RestartServer1BehindOn(cluster, 3);
  cluster.Exit(cluster.Server(0), SIGKILL);
  cluster.Run(50ms);
  EXPECT_EQ(cluster.Config(0).primary().server(), 2);
}

TEST(Leadership, AServerThatIsCatchingUpLeadsIfNoOtherCan) {
  RunningCluster cluster;
  RestartServer1BehindOn(cluster, 3);
  cluster.joiners_catch_up = false;
  cluster.Exit(cluster.Server(0), SIGKILL);
  cluster.Exit(cluster.Server(2), SIGKILL);
  cluster.Run(1s);
  EXPECT_EQ(cluster.Config(0).primary().server(), 1);
}

}  // namespace
}  // namespace nightjar
