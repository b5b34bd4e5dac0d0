#include "core/master/stored_files.h"

#include <gmock/gmock.h>

#include <bit>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// A job that has trained, and has no master now.
class SuspendedCluster : public RunningCluster {
 public:
  explicit SuspendedCluster(FakeShape shape) : RunningCluster(shape) {
    for (ServerId id = 0; id < shape.servers; ++id) homes.push_back(Server(id).machine);
    StopMaster();
    for (size_t id = 0; id < machines.size(); ++id) Reboot(id);
  }

  void Lose(size_t machine) {
    Freeze(machine);
    lost_.insert(Name(machine));
  }
  bool NeedsTwinOf(ServerId server, size_t machine) const {
    return NeedsTwin(*stored, server, Name(machine), lost_);
  }
  size_t NewMachine() {
    AddMachine();
    return machines.size() - 1;
  }
  void Copy(ServerId server, size_t from, size_t to) {
    machines[to].disks.insert(server);
    machines[to].disks_with_data.insert(server);
    NoteFilesCopied(*stored, server, Name(from), machines[to].report);
  }
  // How long it takes until every shard has two replicas that have started since.
  Duration Resume() {
    const auto is_new = [](const pb::Member& member) { return member.attempt() > 1; };
    StartMaster();
    return RunUntil([&] {
      return std::ranges::all_of(stored->shards(), [&](const pb::ShardState& shard) {
        return std::ranges::count_if(shard.config().in_sync(), is_new) >= 2;
      });
    });
  }

  std::vector<size_t> homes;  // By server.

 private:
  const std::string& Name(size_t machine) const { return machines[machine].report.name(); }

  std::set<std::string> lost_;
};

TEST(Twins, AreNeededOnlyByDisksThatAShardCannotSpare) {
  SuspendedCluster cluster({.servers = 7, .machines = 12});
  const std::vector<size_t>& homes = cluster.homes;
  for (ServerId id = 0; id < 7; ++id) EXPECT_FALSE(cluster.NeedsTwinOf(id, homes[id]));
  cluster.Lose(homes[2]);
  for (ServerId id = 0; id < 7; ++id)
    EXPECT_EQ(cluster.NeedsTwinOf(id, homes[id]), id != 2 && id < 5);
  const size_t twin = cluster.NewMachine();
  cluster.Copy(0, homes[0], twin);
  EXPECT_FALSE(cluster.NeedsTwinOf(0, homes[0]));
  EXPECT_FALSE(cluster.NeedsTwinOf(0, twin));
  EXPECT_TRUE(cluster.NeedsTwinOf(1, homes[1]));
  cluster.Lose(homes[0]);
  EXPECT_TRUE(cluster.NeedsTwinOf(0, twin));
}

TEST(Twins, StandInForAnyOfTheirOriginals) {
  for (const uint32_t servers : {2, 3, 4, 7}) {
    for (uint32_t lost = 0; lost < 1U << std::min(servers, 4U); ++lost) {
      SuspendedCluster cluster({.servers = servers, .machines = 12});
      const std::vector<size_t>& homes = cluster.homes;
      if (servers > 2) cluster.Lose(homes[2]);
      for (ServerId id = 0; id < servers; ++id) {
        if (cluster.NeedsTwinOf(id, homes[id])) cluster.Copy(id, homes[id], cluster.NewMachine());
      }
      for (ServerId id = 0; id < servers; ++id) {
        if ((lost >> id.value() & 1) != 0) cluster.Lose(homes[id]);
      }
      EXPECT_LT(cluster.Resume(), 25s) << servers << " servers, " << lost;
    }
  }
}

TEST(Twins, StandInThoughTheWorkersWereOnTheLostMachinesToo) {
  SuspendedCluster cluster({.servers = 3, .machines = 3, .cores = 8});
  for (const ServerId id : {0, 1}) cluster.Copy(id, cluster.homes[id], cluster.NewMachine());
  for (const size_t home : cluster.homes) cluster.Lose(home);
  const uint64_t steps = cluster.tasks[0].steps;
  const Duration took = cluster.Resume();
  ASSERT_LT(took, 25s);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.tasks[0].steps > steps; }), 30s - took);
}

TEST(Twins, AreReadIfTheirOriginalLacksItsDataThoughTheyMayLackItToo) {
  for (const uint32_t servers : {2, 3, 7}) {
    for (const bool is_twin_whole : {true, false}) {
      if (servers > 2 && !is_twin_whole) continue;  // One disk is left, and another is away.
      SuspendedCluster cluster({.servers = servers, .machines = 12});
      const std::vector<size_t>& homes = cluster.homes;
      if (servers > 2) cluster.Lose(homes[2]);
      for (ServerId id = 0; id < servers; ++id) {
        if (!cluster.NeedsTwinOf(id, homes[id])) continue;
        const size_t twin = cluster.NewMachine();
        cluster.Copy(id, homes[id], twin);
        if (id == 1 && !is_twin_whole) cluster.machines[twin].disks_with_data.clear();
      }
      cluster.machines[homes[1]].disks_with_data.clear();
      EXPECT_LT(cluster.Resume(), 25s) << servers << " servers, " << is_twin_whole;
    }
  }
}

TEST(Twins, DoNotVouchForEachOther) {
  SuspendedCluster cluster({.servers = 3});
  cluster.Lose(cluster.homes[2]);
  cluster.Copy(0, cluster.homes[0], cluster.NewMachine());
  cluster.Lose(cluster.homes[1]);
  EXPECT_EQ(cluster.Resume(), Duration::max());
  EXPECT_EQ(cluster.Config(0).term(), 1);
}

TEST(Twins, ThatAreNotNeededHoldNothingUpAndAreDeleted) {
  SuspendedCluster cluster({.servers = 3});
  const size_t twin = cluster.NewMachine();
  cluster.Copy(0, cluster.homes[0], twin);
  EXPECT_LT(cluster.Resume(), 4s);
  cluster.Run(30s);
  EXPECT_THAT(cluster.machines[twin].disks, testing::IsEmpty());
}

TEST(Twins, GiveWayToAPeerThatHasNoOtherDisk) {
  SuspendedCluster cluster({.servers = 3});
  const size_t shared = cluster.NewMachine();
  for (const ServerId id : {0, 1}) cluster.Copy(id, cluster.homes[id], shared);
  cluster.Copy(0, shared, cluster.NewMachine());
  for (const size_t home : cluster.homes) cluster.Lose(home);
  EXPECT_LT(cluster.Resume(), 25s);
}

TEST(Twins, AreReadWhereverTwoServersHaveThemOnTwoMachines) {
  for (uint32_t first = 1; first < 8; ++first) {
    for (uint32_t second = 1; second < 8; ++second) {
      if (std::has_single_bit(first | second)) continue;
      SuspendedCluster cluster({.servers = 3, .machines = 3, .cores = 8});
      for (uint32_t bit = 1; bit < 8; bit *= 2) {
        const size_t machine = cluster.NewMachine();
        if ((first & bit) != 0) cluster.Copy(1, cluster.homes[1], machine);
        if ((second & bit) != 0) cluster.Copy(2, cluster.homes[2], machine);
      }
      for (const size_t home : cluster.homes) cluster.Lose(home);
      EXPECT_LT(cluster.Resume(), 25s) << first << " and " << second;
    }
  }
}

}  // namespace
}  // namespace nightjar
