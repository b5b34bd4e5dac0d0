// The search for room, where several machines must be cleared at once.
#include <gmock/gmock.h>

#include "core/master/fake_cluster.h"
#include "core/master/sizing.h"
#include "core/master/state/timeouts.h"

namespace nightjar {
namespace {

// Each server machine has two servers, and shares shards with its two neighbours. The workers' own
// machine is lost. Every `stride`th server machine could take one worker in place of its servers,
// and for each of those a new machine comes that could take the servers.
bool FindsRoomFor(uint32_t workers, size_t stride) {
  const uint32_t lost = 2 * workers;
  FakeCluster cluster({.workers = workers,
                       .servers = 4 * workers,
                       .machines = lost + 1,
                       .cores = 64,
                       .replicas = 2});
  cluster.setup.job.mutable_matrices(0)->set_rows(100'000);
  cluster.StartMaster();
  for (size_t id = 0; id < lost; ++id) cluster.machines[id].report.set_runs_workers(false);
  cluster.machines[lost].report.set_runs_servers(false);
  cluster.Run(15s);
  EXPECT_TRUE(cluster.Whole());
  for (size_t index = 0; index < workers; ++index) {
    auto& report = cluster.machines[index * stride].report;
    report.set_runs_workers(true);
    report.set_memory_bytes(Needs(cluster.setup.job).worker_memory);
    cluster.AddMachine().report.set_runs_workers(false);
  }
  cluster.Freeze(lost);
  const auto all_run_again = [&] {
    TaskIndex task = 0;
    while (task < workers && cluster.Running(kWorker, task) >= 2) ++task;
    return task == workers;
  };
  return cluster.RunUntil(all_run_again, 2 * kPromise) < 2 * kPromise;
}

TEST(ManyMoves, AFewMachinesAreCleared) {
  for (const uint32_t workers : {2, 4}) EXPECT_TRUE(FindsRoomFor(workers, 2)) << workers;
}

TEST(ManyMoves, EightMachinesAreCleared) { EXPECT_TRUE(FindsRoomFor(8, 2)); }

TEST(ManyMoves, BothMachinesOfAShardAreCleared) { EXPECT_TRUE(FindsRoomFor(2, 1)); }

}  // namespace
}  // namespace nightjar
