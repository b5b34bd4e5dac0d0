#include "cluster/sharing/demand.h"

#include "cluster/records/job_records.h"
#include "core/protocol/shard_map.h"
#include "core/protocol/worker_range.h"
#include "core/table/snapshot_chunk.h"

namespace nightjar {
namespace {

// What is left of several machines makes no room for a worker. So memory counts in whole workers,
// and a server takes as many of those as it may displace.
uint64_t MemoryUnitsOf(const pb::Demand& demand, uint64_t servers, uint64_t workers) {
  const uint64_t unit = std::max(demand.worker_memory(), 1UL);
  return servers * ((demand.server_memory() + unit - 1) / unit) + workers;
}

}  // namespace

pb::Demand DemandOf(const pb::JobShape& job, const Needs& needs) {
  const ShardMap map(job);
  pb::Demand demand;
  demand.set_least_workers(LeastWorkers(job));
  demand.set_most_workers(job.workers());
  demand.set_threads(CoresOfWorker(job));
  demand.set_servers(map.servers());
  // A server that is drained needs a machine without a peer, and the first ring is the largest. A
  // shard commits only on two machines, so with two replicas the third is a spare.
  demand.set_server_machines(std::max<uint32_t>(map.PeersOf(0).size() + 1, 3));
  demand.set_most_servers_on_a_machine(MostServersOnAMachine(job));
  demand.set_server_memory(needs.server_memory);
  demand.set_server_disk(needs.server_disk);
  demand.set_worker_memory(needs.worker_memory);
  return demand;
}

uint32_t MachinesForResize(const pb::JobShape& job, uint32_t servers) {
  const pb::JobShape resized = WithServers(job, servers);
  return DemandOf(resized, Needs(resized)).server_machines();
}

Assets AssetsOf(const pb::CurrentJob& job, const pb::AgentRecord& agent) {
  const pb::Demand& demand = job.demand();
  const pb::AgentReport& machine = agent.machine();
  const auto fitting = [](uint64_t room, uint64_t each) { return room / std::max(each, 1UL); };
  Assets assets{};
  if (machine.draining()) return assets;
  assets[kMasterMachines] = assets[kSpareMasterMachines] = agent.runs_master() ? 1 : 0;
  if (machine.runs_servers()) {
    const auto own = machine.replica_bytes().find(job.job());
    const uint64_t own_bytes = own == machine.replica_bytes().end() ? 0 : own->second;
    const uint64_t places =
        std::min({fitting(machine.memory_bytes(), demand.server_memory()),
                  fitting(machine.disk_bytes() + own_bytes, demand.server_disk()),
                  PortsForServers(machine), uint64_t{demand.most_servers_on_a_machine()}});
    // The needs have margins, so a server may well run where they say that it does not fit.
    assets[kServerPlaces] = std::max<uint64_t>(places, HoldsFilesOf(agent, job) ? 1 : 0);
    assets[kServerMachines] = std::min(assets[kServerPlaces], 1UL);
  }
  if (machine.runs_workers() && MayRunWorkersOf(agent, job)) {
    pb::JobShape shape;
    shape.set_threads(demand.threads());
    assets[kCrowdedWorkerPlaces] = fitting(machine.memory_bytes(), demand.worker_memory());
    assets[kWorkerPlaces] =
        std::min<uint64_t>(SeatsOn(shape, machine), assets[kCrowdedWorkerPlaces]);
    assets[kWorkerMachines] = std::min(assets[kWorkerPlaces], 1UL);
  }
  assets[kMemoryUnits] = assets[kWorkerMachines] > 0
                             ? assets[kCrowdedWorkerPlaces]
                             : MemoryUnitsOf(demand, assets[kServerPlaces], 0);
  if (machine.runs_servers() || machine.runs_workers()) assets[kLentCores] = machine.cores();
  return assets;
}

Assets LeastAssets(const pb::Demand& demand) {
  Assets least{};
  least[kMasterMachines] = 1;
  least[kServerMachines] = std::max(demand.server_machines(), demand.machines_for_resize());
  least[kServerPlaces] = demand.servers();
  least[kWorkerMachines] = 2;
  least[kWorkerPlaces] = demand.least_workers();
  least[kMemoryUnits] = MemoryUnitsOf(demand, demand.servers(), demand.least_workers());
  least[kSpareMasterMachines] = 2;
  return least;
}

bool LetsJobAdvance(const pb::Demand& demand, const Assets& held) {
  const uint64_t servers = std::min<uint64_t>(held[kServerPlaces], demand.servers());
  // A machine that is full has one replica of each shard, and a commit takes two.
  return held[kMasterMachines] > 0 && held[kCrowdedWorkerPlaces] >= demand.least_workers() &&
         held[kMemoryUnits] >= MemoryUnitsOf(demand, servers, demand.least_workers()) &&
         held[kServerPlaces] >= uint64_t{2} * demand.most_servers_on_a_machine();
}

const char* NameOfAsset(Asset asset) {
  constexpr std::array<const char*, kNeededAssets> kNames = {
      "machines that may run the master", "machines that run servers", "memory or disk for servers",
      "machines that run workers",        "cores for workers",         "memory"};
  return kNames.at(asset);
}

}  // namespace nightjar
