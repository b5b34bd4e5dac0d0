// Finds broken links between processes that both still reach the master, and picks the end to move.
#pragma once

#include <set>

#include "master/judgement/liveness.h"

namespace nightjar {

struct Blame {
  Slot slot;
  Verdict verdict;
};

class Links {
 public:
  explicit Links(const Cluster& cluster) : cluster_(cluster), history_(cluster.servers.size()) {}

  // Servers of which replacing any one would help, likeliest first.
  std::vector<Blame> BlameAmongServers() const;
  // Workers that cannot reach a primary, or the primary that too many of them cannot reach.
  std::vector<Blame> BlameBetweenWorkersAndServers();

 private:
  struct Complaint {
    TaskIndex task;
    ServerId server;
    bool proven;  // Else it only shows how widely a fault is felt.
  };
  // Machines whose workers were moved because of this server alone.
  struct History {
    std::set<MachineId> machines;
    Moment last{};
  };

  Duration Limit(Slot a, Slot b, bool ever_worked) const;
  bool IsIdle(ShardId shard) const;
  std::vector<Complaint> Complaints() const;
  bool Isolated(ServerId server, const std::set<MachineId>& complaining) const;

  const Cluster& cluster_;
  std::vector<History> history_;
  Moment last_hearing_{};
};

}  // namespace nightjar
