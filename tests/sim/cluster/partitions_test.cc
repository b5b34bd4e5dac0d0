// Workers lose all servers at once, while the master reaches every machine.
#include "sim/cluster/stalled_job.h"

namespace nightjar::sim {
namespace {

using MachineSet = std::set<MachineId>;

// Three workers train on a machine each, and every server has a spare machine.
class PartitionedJob : public StalledJob {
 public:
  PartitionedJob(uint32_t servers, uint32_t idle_worker_machines, bool takes_turns = false)
      : StalledJob({.servers = servers,
                    .worker_machines = 3 + idle_worker_machines,
                    .cores = 1,
                    .custom_worker = !takes_turns,
                    .spare_server_machines = servers + 1,
                    .takes_turns = takes_turns}) {
    Submit();
    TimeUntilAllSave(20);
  }

  MachineSet Running(const std::string& prefix) const {
    MachineSet found;
    for (const Process* process : Named(prefix)) found.insert(process->machine());
    return found;
  }
  MachineSet ForServers() const { return Range(0, stage.scenario.server_machines); }
  MachineSet ForWorkers() const {
    return Range(stage.scenario.server_machines, stage.scenario.worker_machines);
  }

  // Cuts every link between the two sides. A machine that is in both belongs to the near one.
  Duration StallAfterCut(const MachineSet& near, const MachineSet& far) {
    for (const MachineId one : near) {
      for (const MachineId other : far) {
        if (near.contains(other)) continue;
        for (const auto& [from, to] : {std::pair(one, other), std::pair(other, one)}) {
          stage.audit.Struck(from);
          stage.world.Block(from, to);
        }
      }
    }
    return TimeUntilAllSave(10);
  }

  ptrdiff_t ServersReplaced() const {
    return std::ranges::count_if(status().timeline(), [](const pb::Replacement& entry) {
      return entry.process().role() == pb::ProcessId::SERVER;
    });
  }

 private:
  static MachineSet Range(MachineId first, uint32_t count) {
    MachineSet range;
    while (range.size() < count) range.insert(first++);
    return range;
  }
};

MachineSet Union(MachineSet one, MachineSet other) {
  one.merge(other);
  return one;
}

class Partition : public testing::TestWithParam<uint32_t> {};

// The spare machines for servers are on the far side too, where no server could get its shards.
TEST_P(Partition, MostWorkersDoNotOutvoteServersThatAnotherReaches) {
  PartitionedJob job(GetParam(), /*idle_worker_machines=*/0);
  EXPECT_LT(job.StallAfterCut(Union(job.Running("server"), job.Running("worker0.")),
                              Union(job.ForServers(), job.ForWorkers())),
            kOneFault);
  EXPECT_EQ(job.ServersReplaced(), 0);
}

TEST_P(Partition, NorDoThoseThatWaitForATurnAtOneShard) {
  PartitionedJob job(GetParam(), /*idle_worker_machines=*/0, /*takes_turns=*/true);
  // Task 0 keeps its turn until the others have saved their steps, and ask only for the next turn.
  Process& holder = job.Victim("worker0.");
  holder.hangs = 1;
  job.Run(1s);
  holder.hangs = 0;
  EXPECT_LT(job.StallAfterCut(Union(job.Running("server"), job.Running("worker0.")),
                              Union(job.ForServers(), job.ForWorkers())),
            kPromise);
  EXPECT_EQ(job.ServersReplaced(), 0);
}

TEST_P(Partition, AllWorkersMoveToIdleMachinesThatReachTheServers) {
  PartitionedJob job(GetParam(), /*idle_worker_machines=*/3);
  MachineSet idle = job.ForWorkers();
  for (const MachineId id : job.Running("worker")) idle.erase(id);
  EXPECT_LT(job.StallAfterCut(Union(job.Running("server"), idle),
                              Union(job.ForServers(), job.ForWorkers())),
            kOneFault);
  EXPECT_EQ(job.ServersReplaced(), 0);
}

// The spare machines for servers reach both sides.
TEST_P(Partition, ServersMoveIfNoMachineForWorkersReachesThem) {
  for (const uint32_t idle_worker_machines : {0, 1, 5}) {
    PartitionedJob job(GetParam(), idle_worker_machines);
    EXPECT_LT(job.StallAfterCut(job.Running("server"), job.ForWorkers()), kOneFault);
  }
}

INSTANTIATE_TEST_SUITE_P(Servers, Partition, testing::Values(2, 3, 6));

}  // namespace
}  // namespace nightjar::sim
