#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// Three servers and a worker, on machines of 9 GB. Each server holds three shards.
class OutgrowingCluster : public RunningCluster {
 public:
  explicit OutgrowingCluster(uint32_t size)
      : RunningCluster({.workers = 1, .servers = 3, .machines = size}) {
    StopMaster();
    for (Machine& machine : machines) {
      machine.report.set_memory_bytes(9'000'000'000);
      machine.report.set_disk_bytes(100'000'000'000);
    }
    setup.continuation = {.allowed = true, .may_grow = true};
    StartMaster();
    Run(5s);
  }

  pb::Resize ResizeAt(uint64_t shard_bytes) {
    edit = [shard_bytes](pb::Control& message) {
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        replica.add_tables()->set_bytes(shard_bytes);
      }
    };
    Run(3s);
    return Status().resize();
  }
};

TEST(Growth, TablesGetMoreServersShortlyBeforeTheyFillTheirMachines) {
  OutgrowingCluster cluster(12);
  EXPECT_EQ(cluster.ResizeAt(1'900'000'000).servers(), 0);
  EXPECT_EQ(cluster.ResizeAt(2'100'000'000).servers(), 11);  // For four times that.
  EXPECT_THAT(cluster.Status().explanation(), testing::HasSubstr("saved for 11 servers"));
}

TEST(Growth, FewSpareMachinesGiveLessHeadroomOrNoResize) {
  EXPECT_EQ(OutgrowingCluster(7).ResizeAt(2'100'000'000).servers(), 6);
  EXPECT_EQ(OutgrowingCluster(3).ResizeAt(2'100'000'000).servers(), 0);
}

TEST(Growth, ARequestWaitsForRoomAndTrainingGoesOn) {
  OutgrowingCluster cluster(3);
  cluster.master->RequestServers(4);  // A ring of four needs four machines.
  EXPECT_THAT(cluster.ResizeAt(1).obstacle(), testing::HasSubstr("no room"));
  EXPECT_EQ(cluster.stored->pause(), 0);
  cluster.master->RequestServers(0);
  EXPECT_EQ(cluster.ResizeAt(1).servers(), 0);
}

TEST(Growth, APauseEndsIfATaskDoesNotComeToRest) {
  OutgrowingCluster cluster(12);  // Its workers never say that they have paused.
  cluster.master->RequestServers(6);
  ASSERT_LT(cluster.RunUntil([&] { return cluster.stored->pause() != 0; }), 2s);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.stored->pause() == 0; }), 11s);
  EXPECT_THAT(cluster.Status().resize().obstacle(), testing::HasSubstr("did not come to rest"));
  EXPECT_GT(cluster.RunUntil([&] { return cluster.stored->pause() != 0; }), 19s);
}

}  // namespace
}  // namespace nightjar
