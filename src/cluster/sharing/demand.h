// What a job asks of a shared cluster, and how far a set of machines meets that.
#pragma once

#include <array>

#include "cluster/records/records.pb.h"
#include "core/master/sizing.h"

namespace nightjar {

pb::Demand DemandOf(const pb::JobShape& job, const Needs& needs);
// For Demand.machines_for_resize.
uint32_t MachinesForResize(const pb::JobShape& job, uint32_t servers);

// In the order in which a job is given them.
enum Asset : uint8_t {
  kMasterMachines,
  kServerMachines,
  kServerPlaces,
  kWorkerMachines,
  kWorkerPlaces,  // Each has cores and memory for one worker.
  kMemoryUnits,   // Each is the memory of one worker.
  kNeededAssets,  // A job can start without those that follow.
  kSpareMasterMachines = kNeededAssets,
  kCrowdedWorkerPlaces,  // Each has only the memory.
  kLentCores,            // What --max-cores counts.
  kAssets,
};
using Assets = std::array<uint64_t, kAssets>;

// What this agent would add to the job.
Assets AssetsOf(const pb::CurrentJob& job, const pb::AgentRecord& agent);

// With so much, the job runs at its least size, and goes on if it loses a server's or a worker's
// machine.
Assets LeastAssets(const pb::Demand& demand);

// False if the job would stand still.
bool LetsJobAdvance(const pb::Demand& demand, const Assets& held);

// Such as "machines that run servers".
const char* NameOfAsset(Asset asset);

}  // namespace nightjar
