// Faults that are not healed before the job must go on, and the clusters in which they hurt most.
#pragma once

#include "sim/cluster/masters.h"

namespace nightjar::sim {

// Gives the scenario a long job with the product's default timeouts, and machines for its damage.
void SetUpForDamage(Scenario& scenario, Random& random);

// Strikes a job that is training. Returns after the last fault, though machines may yet come back.
void DoLastingDamage(Stage& stage, std::deque<Machine>& machines, const Masters& masters);

}  // namespace nightjar::sim
