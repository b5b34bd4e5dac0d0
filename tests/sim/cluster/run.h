// One seed from start to finish: faults, then healing, then the end of the job.
#pragma once

#include "sim/cluster/masters.h"

namespace nightjar::sim {

// Plain data, so that it can be handed from one process to another.
struct Outcome {
  bool passed = false;
  Probes probes;
  uint64_t fingerprint = 0;
  Duration simulated{};
  Duration recovery{};  // From the end of the faults until every task had advanced.
  MasterCost master;
};

// Prints the first violation, if there is one.
Outcome RunSeed(uint64_t seed, Scenario scenario);

}  // namespace nightjar::sim
