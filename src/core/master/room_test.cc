// Where memory is short, tasks and third replicas compete for it.
#include <gtest/gtest.h>

#include <csignal>

#include "core/master/fake_cluster.h"
#include "core/master/sizing.h"

namespace nightjar {
namespace {

enum class WorkerFault : uint8_t { kHang, kKill, kCrash, kLateCrash, kCut };

// Three machines run only a server. A fourth has room for either a server or the tasks.
class TightCluster : public FakeCluster {
 public:
  static constexpr size_t kShared = 3;

  explicit TightCluster(uint32_t workers)
      : FakeCluster({.workers = workers, .servers = 3, .machines = 4, .cores = 8}) {
    setup.job.set_custom_worker(true);
    setup.job.mutable_matrices(0)->set_expected_rows(10'000'000);
    const Needs needs(setup.job);
    setup.job.set_worker_bytes(needs.server_memory / workers);
    for (size_t id = 0; id <= kShared; ++id) {
      machines[id].report.set_memory_bytes(needs.server_memory);
      machines[id].report.set_runs_workers(id == kShared);
    }
    edit = [this](pb::Control& message) {
      if (!message.has_worker_report()) return;
      const bool is_sound = !faults.contains(Worker(message.worker_report().task()).machine);
      message.mutable_worker_report()->set_warmed_up(is_sound);
      if (is_sound) message.mutable_worker_report()->set_start_ms(1000);
      if (!is_sound && Worker(message.worker_report().task()).cut_from.empty()) message.Clear();
    };
    StartMaster();
    RunUntil([this] { return Whole(); });
    Run(3s);
  }

  void LoseAServersMachine() {
    machines[0].report.set_runs_servers(false);
    Reboot(0);
    Run(20s);
  }

  size_t AddMachineForWorkers() {
    AddMachine().report.set_runs_servers(false);
    return machines.size() - 1;
  }

  // Runs with the `faults`, and returns the longest time for which some task had no sound worker.
  Duration LongestStall(Duration duration) {
    Duration longest{};
    Time sound_at = now;
    RunUntil(
        [&] {
          bool all_train = true;
          for (TaskIndex id = 0; id < tasks.size(); ++id) {
            Process* worker = Find(kWorker, id);
            const bool is_struck = worker != nullptr && faults.contains(worker->machine);
            if (is_struck) Strike(*worker);
            all_train &= worker != nullptr && !is_struck;
          }
          if (all_train) sound_at = now;
          longest = std::max(longest, now - sound_at);
          return false;
        },
        duration);
    return longest;
  }

  std::map<size_t, WorkerFault> faults;  // By machine.

 private:
  void Strike(Process& worker) {
    const WorkerFault fault = faults.at(worker.machine);
    if (fault == WorkerFault::kCut) {
      machines[worker.machine].links_work = false;
      worker.cut_at_first_contact = true;
      for (ServerId id = worker.cut_from.size(); id < 3; ++id) Cut(worker, id);
      return;
    }
    worker.muted = true;
    if (fault == WorkerFault::kKill) Exit(worker, SIGKILL);
    if (fault == WorkerFault::kCrash ||
        (fault == WorkerFault::kLateCrash && now - worker.last_active >= 10s)) {
      Exit(worker, 0, 1);
    }
  }
};

class MoveForSpare : public testing::TestWithParam<std::tuple<WorkerFault, uint32_t>> {};

TEST_P(MoveForSpare, IsUndoneIfWorkersFailOnTheNewMachines) {
  const auto [fault, workers] = GetParam();
  TightCluster cluster(workers);
  cluster.LoseAServersMachine();
  for (int added = 0; added < (workers == 1 ? 1 : 4); ++added)
    cluster.faults[cluster.AddMachineForWorkers()] = fault;
  const AttemptNumber before = cluster.Running(kWorker, 0);
  EXPECT_LT(cluster.LongestStall(55s), 25s);
  EXPECT_EQ(cluster.Running(kWorker, 0), before + 2) << "it should move there and back";
  EXPECT_LT(cluster.LongestStall(200s), 25s);
  ASSERT_EQ(cluster.Status().state(), pb::JobStatus::RUNNING);

  cluster.faults.clear();
  for (FakeCluster::Machine& machine : cluster.machines) machine.links_work = true;
  cluster.Run(300s);
  EXPECT_EQ(cluster.Status().degraded_shards(), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Room, MoveForSpare,
    testing::Combine(testing::Values(WorkerFault::kHang, WorkerFault::kKill, WorkerFault::kCrash,
                                     WorkerFault::kLateCrash, WorkerFault::kCut),
                     testing::Values(1, 2)));

TEST(Room, ARebootJustAfterAMoveForASpareIsNotHeldAgainstTheMachine) {
  TightCluster cluster(1);
  cluster.LoseAServersMachine();
  const size_t added = cluster.AddMachineForWorkers();
  cluster.faults[added] = WorkerFault::kHang;  // So that it saves no step before the reboot.
  const auto has_moved = [&] {
    return cluster.Find(kWorker, 0) != nullptr && cluster.Worker(0).machine == added;
  };
  ASSERT_LT(cluster.RunUntil(has_moved), 20s);
  cluster.LongestStall(2s);
  cluster.Reboot(added);
  cluster.faults.clear();
  cluster.Run(50s);
  EXPECT_TRUE(has_moved());
  EXPECT_EQ(cluster.Status().degraded_shards(), 0);
}

// A shard that is down to one replica commits nothing, so every second of waiting is a stall.
TEST(Room, AShardThatCannotCommitGetsRoomAsSoonAsItsLossIsKnown) {
  for (const bool must_displace : {false, true}) {
    SCOPED_TRACE(must_displace);
    TightCluster cluster(1);
    if (must_displace) {
      cluster.AddMachineForWorkers();
    } else {
      // This one has room for the rows of today, but not for those that the job plans to have.
      cluster.edit = [](pb::Control& message) {
        if (!message.has_server_report()) return;
        for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas())
          replica.add_tables()->set_bytes(1000);
      };
      pb::AgentReport& small = cluster.AddMachine().report;
      small.set_runs_workers(false);
      small.set_disk_bytes(Needs(cluster.setup.job).server_disk / 2);
    }
    cluster.Run(3s);
    for (const size_t id : {0, 1}) cluster.Freeze(id);
    ASSERT_LT(cluster.RunUntil([&] { return cluster.Config(0).in_sync_size() == 1; }), 5s);
    EXPECT_LT(cluster.RunUntil([&] { return cluster.Config(0).in_sync_size() == 2; }), 500ms);
  }
}

// The task has a machine of its own, and a third replica has the only other room for it.
class TaskBesideSpare : public TightCluster {
 public:
  TaskBesideSpare() : TightCluster(1) {
    LoseAServersMachine();
    AddMachineForWorkers();
    Run(20s);
    EXPECT_EQ(Worker(0).machine, kOwn);
    EXPECT_EQ(Status().degraded_shards(), 0);
  }

  static constexpr size_t kOwn = 4;
};

TEST(Room, OneCrashAfterARebootCostsNoReplica) {
  TaskBesideSpare cluster;
  cluster.faults[TaskBesideSpare::kOwn] = WorkerFault::kCrash;
  cluster.Reboot(TaskBesideSpare::kOwn);
  ASSERT_LT(cluster.RunUntil([&] { return cluster.Find(kWorker, 0) != nullptr; }), 10s);
  cluster.Exit(cluster.Worker(0), 0, 1);
  cluster.faults.clear();
  cluster.Run(20s);
  EXPECT_EQ(cluster.Worker(0).machine, TaskBesideSpare::kOwn);
  EXPECT_EQ(cluster.Status().degraded_shards(), 0);
}

TEST(Room, ATaskThatKeepsFailingAfterARebootTakesAThirdReplicasRoom) {
  for (const WorkerFault fault : {WorkerFault::kCrash, WorkerFault::kKill}) {
    TaskBesideSpare cluster;
    cluster.faults[TaskBesideSpare::kOwn] = fault;
    cluster.Reboot(TaskBesideSpare::kOwn);
    EXPECT_LT(cluster.LongestStall(60s), 10s);
  }
}

TEST(Room, ATaskThatKeepsFailingWhereItHasTrainedTakesAThirdReplicasRoom) {
  TaskBesideSpare cluster;
  cluster.faults[TaskBesideSpare::kOwn] = WorkerFault::kKill;
  ASSERT_LT(cluster.LongestStall(50s), 10s);
  EXPECT_EQ(cluster.Worker(0).machine, TightCluster::kShared);
}

TEST(Room, ATaskWhoseStartWasCutOffTriesAnotherMachineThatIsAsFree) {
  TightCluster cluster(1);
  cluster.machines[TightCluster::kShared].report.set_memory_bytes(0);
  cluster.faults[TightCluster::kShared] = WorkerFault::kHang;
  cluster.Reboot(TightCluster::kShared);
  cluster.LongestStall(3s);
  cluster.machines[cluster.AddMachineForWorkers()].report.set_cores(2);
  EXPECT_LT(cluster.LongestStall(55s), 25s);
}

// The task has just moved to a new machine with this fault, and a third replica has its room.
class JustMoved : public TightCluster {
 public:
  explicit JustMoved(WorkerFault fault) : TightCluster(1) {
    LoseAServersMachine();
    faults[AddMachineForWorkers()] = fault;
    EXPECT_LT(RunUntil([this] { return Running(kWorker, 0) == 2; }), 20s);
  }
};

TEST(Room, ANewMasterUndoesAMoveForASpareToo) {
  JustMoved cluster(WorkerFault::kHang);
  cluster.LongestStall(2s);
  cluster.StopMaster();
  cluster.StartMaster();
  EXPECT_LT(cluster.LongestStall(55s), 25s);
}

TEST(Room, OneKillAfterAMoveKeepsTheThirdReplicaAwayForAMinute) {
  JustMoved cluster(WorkerFault::kKill);
  cluster.Exit(cluster.Worker(0), SIGKILL);
  cluster.faults.clear();
  cluster.Run(70s);
  EXPECT_EQ(cluster.Status().degraded_shards(), 0);
}

}  // namespace
}  // namespace nightjar
