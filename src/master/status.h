// What the master shows of a job.
#pragma once

#include <deque>

#include "master/cluster.h"

namespace nightjar {

// Keeps the draft's totals over time: progress, history, stalls and CPU.
class Chronicle {
 public:
  explicit Chronicle(Cluster& cluster) : cluster_(cluster) {}

  // Called just before a save, with the share of splits that are wholly saved.
  void Update(double saved_share);

 private:
  void UpdateRates(const pb::Sample& sample);
  void AddToHistory(const pb::Sample& sample);

  Cluster& cluster_;
  std::deque<pb::Sample> recent_;
  uint64_t steps_ = 0;
  std::optional<Moment> advanced_;
};

// The saved state, with what the newest reports add to it.
pb::JobStatus DescribeLive(const Cluster& cluster);

// The cause, while this slot's attempts keep failing by themselves; else empty.
std::string LastFailure(const Cluster& cluster, Slot slot);

// Why the job is not advancing, in one sentence; empty if it is.
std::string ExplainStall(const Cluster& cluster);

}  // namespace nightjar
