// How often each machine reports. While a shard is well, its replicas watch each other and speak up
// at once, so the master needs frequent reports only from the shards that are in trouble.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

class ReportIntervals {
 public:
  explicit ReportIntervals(const Cluster& cluster)
      : cluster_(cluster), troubled_at_(cluster.shards.size()) {}

  // Notes which shards are in trouble now, and how many machines are gone.
  void Survey();
  // The time in which all machines like this one can report once, within their share of reports.
  Duration TurnOf(const MachineView& machine) const;

 private:
  bool IsWell(ShardId shard) const;

  const Cluster& cluster_;
  std::vector<Moment> troubled_at_;
  size_t machines_gone_ = 0;  // The cluster lists every machine that it has ever seen.
};

}  // namespace nightjar
