// How a job ends, as far as the master leaves that to the process around it.
//
// Once every task has retired, workers score the splits that are needed to settle the model, such
// as a sample to calibrate it on. The master saves the settlement that the finisher makes of their
// sums. Only then do shards export, and workers score the other splits, all with that settlement.
// Last come the closing splits, for what must be looked at just before the model is published.
#pragma once

#include <string>
#include <vector>

#include "core/protocol/shard.pb.h"

namespace nightjar {

// The master deals splits out, and only workers read them.
struct WorkPlan {
  struct Scoring {
    std::string split;
    bool settles = false;   // Its sums go into the settlement.
    bool compares = false;  // The worker loads another model for it, which takes longer.
    bool closes = false;    // It waits for the parts, and for all other scores.
    // Only an attempt that has not trained can take it, since it runs the program's own steps for
    // their loss. It is left out if the job has reported no loss.
    bool reruns = false;
  };
  std::vector<std::string> splits;  // Of one epoch.
  std::vector<Scoring> scoring;
  uint64_t estimated_rows = 0;  // In one epoch.
};

// Serves one master, on its thread. The next master has every unsaved split scored again.
class Finisher {
 public:
  virtual ~Finisher() = default;

  virtual bool NeedsSettlement() const = 0;
  // If it does not, shards export without it, while the settling splits are scored.
  virtual bool SettlementChangesParts() const { return true; }
  // A worker's EvalResult.sums. Each split's are added once. False if they are malformed.
  virtual bool Add(const std::string& sums) = 0;
  // Makes the settlement of what was added, and forgets that. `totals` has the final counters.
  virtual std::string Settle(const pb::ReplicaReport& totals) = 0;
  // The total of what was added since, for JobResults.eval.
  virtual std::string Sums() const = 0;
};

}  // namespace nightjar
