// What the master shows of a job.
#pragma once

#include <deque>

#include "core/master/state/cluster.h"

namespace nightjar {

// Works out the job's figures over time: progress, rates, history, stalls and CPU.
class Chronicle {
 public:
  explicit Chronicle(const Cluster& cluster);

  // Returns the draft's summary with those figures brought up to date. `saved_share` is the share
  // of splits that are wholly saved.
  pb::JobStatus Update(double saved_share);

 private:
  uint64_t CountSteps() const;
  void UpdateRates(const pb::Sample& sample, pb::JobStatus& summary);
  double ForecastSeconds(const pb::Sample& now, const pb::JobStatus& summary) const;

  const Cluster& cluster_;
  std::deque<pb::Sample> recent_;
  pb::Sample first_;  // This master's first that has rows. Before it the job may have lain idle.
  uint64_t steps_ = 0;
  std::optional<Moment> advanced_;
};

// The saved state, with what the newest reports add to it.
pb::JobStatus DescribeLive(const Cluster& cluster);

// The cause, while this slot's attempts keep failing by themselves; else empty.
std::string LastFailure(const Cluster& cluster, Slot slot);

// Which replicas the shard lacks and why, in one sentence; empty if it has them all.
std::string ExplainShortage(const Cluster& cluster, ShardId shard);

// The servers have yet to open to the workers for the first time.
inline bool IsLoading(const Cluster& cluster) {
  return cluster.phase() == pb::JobStatus::STARTING && !cluster.draft.opened();
}

// Why the job is not advancing, in one sentence; empty if it is.
std::string ExplainStall(const Cluster& cluster);

}  // namespace nightjar
