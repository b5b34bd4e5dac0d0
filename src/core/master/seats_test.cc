#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>

#include "core/master/fake_cluster.h"
#include "core/master/sizing.h"

namespace nightjar {
namespace {

// It begins on three machines of one core.
class ElasticCluster : public RunningCluster {
 public:
  ElasticCluster(uint32_t least, uint32_t most, uint32_t splits = 2000)
      : RunningCluster({.workers = most,
                        .servers = 3,
                        .machines = 3,
                        .splits = splits,
                        .least_workers = least}) {}

  Machine& AddWorkersMachine() {
    Machine& machine = AddMachine();
    machine.report.set_runs_servers(false);
    return machine;
  }
  int64_t Workers() const {
    return std::ranges::count_if(processes, [](const Process& each) { return !each.is_server(); });
  }
  void ExpectEachSplitOnce() {
    RunUntil([this] { return master->outcome().has_value(); }, 600s);
    EXPECT_EQ(stored->summary().state(), pb::JobStatus::SUCCEEDED)
        << stored->summary().explanation();
    EXPECT_EQ(times_read.size(), setup.plan.splits.size());
    EXPECT_THAT(times_read, testing::Each(testing::Pair(testing::_, 1)));
  }
};

TEST(Seats, AJobFillsNewMachinesUpToItsMostAndMovesNobodyForThat) {
  ElasticCluster cluster(1, 5);
  EXPECT_EQ(cluster.Workers(), 3);
  cluster.AddWorkersMachine();
  cluster.Run(5s);
  EXPECT_GT(cluster.tasks[3].position, 0);
  EXPECT_EQ(cluster.Replaced(), 0);
  for (int i = 0; i < 3; ++i) cluster.AddWorkersMachine();
  cluster.Run(10s);
  EXPECT_EQ(cluster.stored->tasks_size(), 5);
  cluster.ExpectEachSplitOnce();
}

TEST(Seats, TheTaskOfALostOrDrainedMachineGivesItsSplitsBackAndItsNumberIsNotReused) {
  for (const bool drains : {false, true}) {
    ElasticCluster cluster(1, 4);
    FakeCluster::Machine& machine = cluster.AddWorkersMachine();
    cluster.Run(20s);
    ASSERT_GT(cluster.stored->tasks(3).splits_size(), 30);
    const double position = cluster.tasks[3].position;
    drains ? machine.report.set_draining(true) : cluster.Freeze(3);
    cluster.RunUntil([&] { return cluster.stored->tasks(3).retired(); });
    EXPECT_LT(cluster.tasks[3].position, position + 5);
    drains ? machine.report.set_draining(false) : cluster.Freeze(3, false);
    cluster.Run(5s);
    EXPECT_EQ(cluster.Worker(4).machine, 3);
    EXPECT_EQ(cluster.Workers(), 4);
    cluster.ExpectEachSplitOnce();
  }
}

TEST(Seats, AKilledWorkerKeepsItsTask) {
  ElasticCluster cluster(1, 5);
  cluster.Exit(cluster.Worker(2), SIGKILL);
  cluster.Run(5s);
  EXPECT_EQ(cluster.Running(kWorker, 2), 2);
  EXPECT_EQ(cluster.stored->tasks_size(), 3);
}

TEST(Seats, AJobKeepsItsLeastOnFewerSeats) {
  ElasticCluster cluster(4, 6);
  cluster.AddWorkersMachine().report.set_cores(2);
  cluster.Run(10s);
  EXPECT_EQ(cluster.Workers(), 5);
  cluster.machines[3].report.set_draining(true);
  cluster.Run(30s);
  EXPECT_EQ(cluster.Workers(), 4);
}

TEST(Seats, ALeavingTaskFinishesThoughNoMachineHasMemoryForIt) {
  ElasticCluster cluster(1, 8);
  cluster.AddWorkersMachine().report.set_cores(4);
  for (auto& machine : cluster.machines) machine.report.set_memory_bytes(100 << 20);
  cluster.Run(10s);
  EXPECT_EQ(cluster.Workers(), 4);
  cluster.Freeze(3);
  cluster.ExpectEachSplitOnce();
}

TEST(Seats, ADrainOfMostCoresStaysWithinTheMemoryOfTheRest) {
  constexpr uint64_t kMemory = 400 << 20;
  ElasticCluster cluster(1, 40, /*splits=*/3000);
  for (auto& machine : cluster.machines) machine.report.set_memory_bytes(kMemory);
  cluster.AddWorkersMachine().report.set_cores(48);
  ASSERT_LT(cluster.RunUntil([&] { return cluster.Workers() == 40; }), 60s);
  cluster.Run(3s);
  cluster.machines[3].report.set_draining(true);
  int64_t most_elsewhere = 0;
  const auto has_shrunk = [&] {
    const auto is_elsewhere = [](const auto& it) { return !it.is_server() && it.machine != 3; };
    most_elsewhere =
        std::max(most_elsewhere, std::ranges::count_if(cluster.processes, is_elsewhere));
    return cluster.Workers() == 3;
  };
  EXPECT_LT(cluster.RunUntil(has_shrunk), 30s);
  EXPECT_GT(most_elsewhere, 3);
  EXPECT_LE(most_elsewhere * Needs(cluster.setup.job).worker_memory, 3 * kMemory);
}

TEST(Seats, TasksBeyondTheLeastMakeRoomForServersThatAreLostOrDrained) {
  for (const auto& [count, drains] : {std::pair(1U, false), {2U, false}, {3U, true}}) {
    FakeCluster cluster({.workers = 18,
                         .servers = 3,
                         .machines = 6,
                         .cores = 3,
                         .splits = 20'000,
                         .least_workers = 2});
    cluster.setup.job.mutable_matrices(0)->set_rows(1 << 24);
    cluster.StartMaster();
    const Needs needs(cluster.setup.job);
    for (auto& machine : cluster.machines)
      machine.report.set_memory_bytes(needs.server_memory + needs.worker_memory);
    cluster.Run(5s);
    ASSERT_EQ(cluster.stored->tasks_size(), 9);
    for (ServerId id = 0; id < count; ++id) {
      const size_t machine = cluster.Server(id).machine;
      drains ? cluster.machines[machine].report.set_draining(true) : cluster.Freeze(machine);
    }
    const auto has_recovered = [&, count = count] {
      const auto has_moved = [](const auto& server) { return server.attempt().number() > 1; };
      return std::ranges::count_if(cluster.stored->servers(), has_moved) >= count &&
             cluster.Whole();
    };
    EXPECT_LT(cluster.RunUntil(has_recovered), 30s) << count;
    EXPECT_LE(cluster.stored->tasks_size(), 9) << count;
  }
}

TEST(Seats, AWorkerThatIsSlowToStartHoldsNobodyBackNorDelaysTheEnd) {
  ElasticCluster cluster(1, 4, /*splits=*/200);
  cluster.setup.job.set_custom_worker(true);
  cluster.StartMaster();
  cluster.AddWorkersMachine();
  cluster.edit = [&](pb::Control& message) {
    if (message.worker_report().task() == 3) message.clear_worker_report();
  };
  cluster.ExpectEachSplitOnce();
  ASSERT_EQ(cluster.stored->tasks_size(), 4);
  EXPECT_EQ(cluster.stored->tasks(3).stage(), pb::NUMBERED);
}

TEST(Seats, AJobTakesNoMachineForWhichItHasNoSplit) {
  FakeCluster cluster({.workers = 8, .splits = 3, .least_workers = 1});
  cluster.RunUntil([&] { return cluster.master->outcome().has_value(); });
  ASSERT_EQ(cluster.stored->tasks_size(), 3);
  for (int task = 0; task < 3; ++task) EXPECT_GE(cluster.tasks[task].position, 1);
}

TEST(Seats, AWorkerThatAlwaysCrashesStillFailsTheJob) {
  ElasticCluster cluster(1, 3);
  cluster.RunUntil([&] {
    if (cluster.Running(kWorker, 2) > 0) cluster.Exit(cluster.Worker(2), 0, 1);
    return cluster.master->outcome().has_value();
  });
  EXPECT_THAT(cluster.stored->summary().explanation(), testing::HasSubstr("task 2 failed"));
}

}  // namespace
}  // namespace nightjar
