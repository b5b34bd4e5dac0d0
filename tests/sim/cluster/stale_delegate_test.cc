// A delegate that has lost the store tells its agents what a delegate would during an outage.
#include "sim/cluster/stalled_job.h"

namespace nightjar::sim {
namespace {

// The only delegate is cut from everything but one worker's machine, which can reach all the rest.
void ExpectAnAgentToFindTheNewMaster(uint32_t worker_machines) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    StalledJob job({.worker_machines = worker_machines, .master_machines = 2, .seed = seed});
    const MachineId second = job.stage.scenario.machines() - 1;
    const MachineId first = second - 1;
    job.Submit(/*absent=*/second);
    job.TimeUntilAllSave(5);
    const MachineId neighbour = job.Named("worker0.").at(0)->machine();
    job.stage.world.Block(first, kStoreMachine);
    for (MachineId id = 0; id <= second; ++id) {
      if (id != neighbour && id != first) job.stage.world.Block(first, id);
    }
    job.machines[second].Boot();
    job.Run(30s);
    EXPECT_EQ(job.status().master().host(), job.machines[second].host()) << seed;
    ASSERT_EQ(job.status().attempts_replaced(), 0) << seed;
  }
}

TEST(StaleDelegate, CostsNoWorkerInASmallCluster) { ExpectAnAgentToFindTheNewMaster(30); }

TEST(StaleDelegate, CostsNoWorkerInALargeCluster) { ExpectAnAgentToFindTheNewMaster(120); }

// The only delegate is cut from the store, and from all but so many of the 120 workers' machines.
uint64_t ReplacedBehindStaleDelegate(uint32_t kept_machines) {
  StalledJob job({.workers = 20, .worker_machines = 120, .master_machines = 2});
  const MachineId second = job.stage.scenario.machines() - 1;
  const MachineId first = second - 1;
  job.Submit(/*absent=*/second);
  job.TimeUntilAllSave(5);
  std::set<MachineId> kept = {job.Named("worker0.").at(0)->machine()};
  for (MachineId id = first - 1; kept.size() < kept_machines; --id) kept.insert(id);
  job.stage.world.Block(first, kStoreMachine);
  for (MachineId id = 0; id <= second; ++id) {
    if (!kept.contains(id) && id != first) job.stage.world.Block(first, id);
  }
  job.machines[second].Boot();
  job.Run(30s);
  return job.status().attempts_replaced();
}

TEST(CrowdedDelegate, CostsNoWorkerWithFewAgents) { EXPECT_EQ(ReplacedBehindStaleDelegate(40), 0); }

TEST(CrowdedDelegate, CostsNoWorker) { EXPECT_EQ(ReplacedBehindStaleDelegate(80), 0); }

}  // namespace
}  // namespace nightjar::sim
