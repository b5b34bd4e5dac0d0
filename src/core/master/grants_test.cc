#include <gmock/gmock.h>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// The time to read every split, over the time that perfect sharing would take.
double Slowdown(uint32_t splits, double speed, double slow_share) {
  FakeCluster cluster({.workers = 16, .machines = 20, .splits = splits});
  for (auto& task : cluster.tasks) task.speed = speed;
  cluster.tasks[0].speed *= slow_share;
  cluster.RunUntil([&] { return cluster.Running(kWorker, 0) == 1; });
  const Duration took = cluster.RunUntil([&] { return cluster.times_read.size() == splits; }, 600s);
  return std::chrono::duration<double>(took).count() * speed * (15 + slow_share) / splits;
}

// How far the furthest split that has been read is beyond the first that has not.
int64_t Disorder(const FakeCluster& cluster) {
  if (cluster.times_read.empty()) return 0;
  int64_t first_unread = 0;
  while (cluster.times_read.contains(first_unread)) ++first_unread;
  return static_cast<int64_t>(cluster.times_read.rbegin()->first) - first_unread;
}

TEST(Grants, SlowWorkerDoesNotHoldUpTheEnd) {
  for (const auto& [splits, speed] : {std::pair(1600U, 20), {1600U, 5}, {6400U, 5}, {1600U, 1}}) {
    const double even = Slowdown(splits, speed, 1);
    const double uneven = Slowdown(splits, speed, 0.25);
    RecordProperty(std::to_string(splits) + "_at_" + std::to_string(speed),
                   testing::PrintToString(std::pair(even, uneven)));
    EXPECT_LT(even, 1.02) << splits << " at " << speed;
    EXPECT_LT(uneven, 1.02) << splits << " at " << speed;
  }
}

// Sixteen machines each have a worker and a server, and the job takes 200 s.
class StolenTasks : public RunningCluster {
 public:
  StolenTasks()
      : RunningCluster(
            {.workers = 16, .servers = 16, .machines = 16, .cores = 2, .splits = 12800}) {}

  // The machines of the first `slowed` tasks get 0.3 of their time.
  void Steal(TaskIndex slowed, Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      for (TaskIndex task = 0; task < tasks.size(); ++task) {
        if (Running(kWorker, task) == 0) continue;
        pb::AgentReport& report = machines[Worker(task).machine].report;
        report.set_worked_seconds(report.worked_seconds() + (task < slowed ? 0.03 : 0.1));
        report.set_stolen_seconds(report.stolen_seconds() + (task < slowed ? 0.07 : 0));
      }
      Run(100ms);
    }
  }
  int Held(int task) const { return stored->tasks(task).splits_size(); }
  int64_t Ended() const { return std::ranges::count_if(stored->tasks(), &pb::TaskState::last); }
};

TEST(Grants, TasksBesideSlowedServersHoldLessAndAFewOfThemEndEarly) {
  StolenTasks cluster;
  cluster.Steal(3, 150s);
  EXPECT_LT(2 * cluster.Held(0), cluster.Held(15));
  EXPECT_EQ(cluster.Ended(), 0);
  cluster.Steal(3, 30s);
  EXPECT_EQ(cluster.Ended(), 2);
  cluster.RunUntil([&] { return cluster.master->outcome().has_value(); });
  EXPECT_EQ(cluster.times_read.size(), 12800);
}

TEST(Grants, NoTaskEndsEarlyWhileAllMachinesLoseTime) {
  StolenTasks cluster;
  cluster.Steal(16, 150s);
  EXPECT_GT(cluster.Held(0), 30);
  cluster.Steal(16, 30s);
  EXPECT_EQ(cluster.Ended(), 0);
}

TEST(Grants, EverySplitIsReadWhateverThePaces) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const auto splits = static_cast<uint32_t>(Mix64(seed) % 60);
    FakeCluster cluster({.workers = static_cast<uint32_t>(1 + seed % 4), .splits = splits});
    uint64_t draw = seed;
    for (auto& task : cluster.tasks) task.speed = 0.2 * (1 << (draw = Mix64(draw + 1)) % 7);
    cluster.RunUntil([&] { return cluster.master->outcome().has_value(); }, 600s);
    EXPECT_EQ(cluster.times_read.size(), splits) << seed;
  }
}

TEST(Grants, TasksRideOutAMasterOutage) {
  RunningCluster cluster;
  cluster.idle = {};
  cluster.StopMaster();
  cluster.Run(10s);
  cluster.StartMaster();
  cluster.Run(20s);
  EXPECT_EQ(cluster.idle, 0s);
  EXPECT_EQ(cluster.Replaced(), 0);
}

TEST(Grants, SplitsAreReadNearlyInFileOrder) {
  FakeCluster cluster({.workers = 8, .machines = 12});
  cluster.tasks[0].speed = 1;
  cluster.Run(60s);
  EXPECT_LT(Disorder(cluster), 60);  // Two seconds' worth.
}

TEST(Grants, TheFirstToFinishASplitGetsNoLongRunOfThem) {
  FakeCluster cluster({.workers = 4, .splits = 64});
  for (double speed = 1; auto& task : cluster.tasks) task.speed = speed += 0.05;
  int64_t worst = 0;
  cluster.RunUntil([&] {
    worst = std::max(worst, Disorder(cluster));
    return cluster.times_read.size() == 64;
  });
  EXPECT_LT(worst, 16);
}

}  // namespace
}  // namespace nightjar
