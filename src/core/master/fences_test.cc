#include <gmock/gmock.h>

#include "core/master/fake_cluster.h"
#include "core/master/state/cluster.h"

namespace nightjar {
namespace {

constexpr FakeShape kRoomForAFourthTask = {
    .workers = 4, .servers = 3, .machines = 3, .least_workers = 1};

// Passes each shard's answers about the fourth task through `change`.
void EditEchoes(FakeCluster& cluster, const std::function<void(ShardId, pb::TaskMark&)>& change) {
  cluster.edit = [change](pb::Control& message) {
    if (!message.has_fence()) return;
    for (pb::TaskMark& mark : *message.mutable_fence()->mutable_tasks()) {
      if (mark.task() == 3) change(message.fence().shard(), mark);
    }
  };
}

TEST(Fences, ANewTaskStartsEachMatrixAtTheHighestHoldOfAnyShard) {
  RunningCluster cluster(kRoomForAFourthTask);
  EditEchoes(cluster, [](ShardId shard, pb::TaskMark& mark) {
    if (mark.stage() != pb::HELD) return;
    mark.set_clocks(0, shard == 0 ? 9 : 5);
    mark.set_clocks(1, shard == 1 ? 7 : 5);
  });
  cluster.AddMachine().report.set_runs_servers(false);
  cluster.Run(5s);
  for (ShardId shard = 0; shard < 3; ++shard) {
    EXPECT_THAT(cluster.tasks.at(3).marks.at(shard).clocks(), testing::ElementsAre(9, 7));
  }
}

TEST(Fences, ALeavingTaskKeepsASplitThatOnlyOneShardSawItBegin) {
  for (ShardId witness = 0; witness < 3; ++witness) {
    RunningCluster cluster(kRoomForAFourthTask);
    cluster.AddMachine().report.set_runs_servers(false);
    cluster.Run(20s);
    const uint64_t begun = GrantCount(cluster.stored->tasks(3)) - 1;
    EditEchoes(cluster, [&](ShardId shard, pb::TaskMark& mark) {
      mark.set_splits(shard == witness ? begun : begun - 1);
    });
    cluster.Freeze(3);
    cluster.RunUntil([&] { return cluster.stored->tasks(3).retired(); });
    EXPECT_EQ(GrantCount(cluster.stored->tasks(3)), begun) << "at shard " << witness;
  }
}

}  // namespace
}  // namespace nightjar
