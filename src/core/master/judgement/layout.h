// Lays out a new job's servers all at once, where placing them one by one could leave the last
// with a peer on every machine that has room, or leave too little memory for the workers.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// A machine for each server. Empty if one by one is sure to work, or if nothing would.
std::vector<MachineId> PlanLayout(const Cluster& cluster);

}  // namespace nightjar
