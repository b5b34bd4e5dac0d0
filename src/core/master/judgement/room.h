// Shares out room when there is too little. What the job cannot train without comes first: two
// machines for each shard, and one for each task. See journal/placement-by-need.md.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// The slots without a machine, in the order in which they choose one.
std::vector<Slot> HomelessByNeed(const Cluster& cluster);

// Without this server, one of its shards would be on fewer than two machines.
bool IsNeeded(const Cluster& cluster, ServerId server);
// The job can train without this server, but not if it takes that machine's memory from the tasks.
bool WouldCrowdOutTasks(const Cluster& cluster, ServerId server, MachineId id);

struct Eviction {
  Slot slot;
  std::optional<MachineId> to;  // Otherwise placement chooses later.
};
struct Clearance {
  MachineId machine;
  std::vector<Eviction> evictions;  // Only the first may have to be withdrawn before it ends.
};
// For a slot that no machine has room for: the fewest attempts whose leaving gives it one. Each is
// a server that the job can train without, or has somewhere else to go. So every clearance leaves
// fewer needed slots without a place, and they come to an end.
std::optional<Clearance> PlanClearance(const Cluster& cluster, Slot slot);

}  // namespace nightjar
