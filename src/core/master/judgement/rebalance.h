// Moves healthy attempts, by one rule: only to a better place. See journal/placement.md.
#pragma once

#include <map>

#include "core/master/judgement/placement.h"

namespace nightjar {

struct PlannedMove {
  Slot slot;
  MachineId to;
  std::string evidence;
};

class Rebalancer {
 public:
  explicit Rebalancer(const Cluster& cluster) : cluster_(cluster) {}

  // The moves to make now, all together. No shard has more than one replica among them.
  std::vector<PlannedMove> Plan();

 private:
  class Round;

  // An agent tests a link that was cut. Only a try shows whether any other trouble is over.
  struct Tries {
    Moment last{};
    int count = 0;
    bool by_worker = false;
  };
  // It has had trouble, and no healthy work has moved there since.
  bool IsInDoubt(MachineId id) const;
  int FailedTries(MachineId id, Moment trouble) const;
  bool MayTry(MachineId id) const;

  const Cluster& cluster_;
  Moment planned_{};
  Moment unproven_rest_until_{};
  std::map<MachineId, Tries> tries_;
};

}  // namespace nightjar
