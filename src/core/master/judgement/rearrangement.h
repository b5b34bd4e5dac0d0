// Searches for any placement under which the job could train, where no single machine can be
// cleared for what it lacks. See journal/placement-by-need.md.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

struct Rearrangement {
  // These end first. Every shard keeps a replica that is in sync.
  std::vector<pb::Member> leavers;
  // Then these are placed. The workers in their way fit elsewhere.
  std::map<ServerId, MachineId> arrivals;
};

// One that ends the fewest servers. The search is exhaustive, up to a bound on its work.
std::optional<Rearrangement> PlanRearrangement(const Cluster& cluster);

}  // namespace nightjar
