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
  Duration recovery{};    // From the end of the faults until every task had advanced.
  uint32_t replaced = 0;  // Attempts, for any cause.
  uint32_t moved = 0;  // Those of them that were healthy, and made way or went to a better place.
  MasterCost master;
};

// Prints the first violation, if there is one.
Outcome RunSeed(uint64_t seed, Scenario scenario);

}  // namespace nightjar::sim
