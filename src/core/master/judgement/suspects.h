// In a large cluster most machines report seldom. This picks those that the master should ask now,
// because a witness misses one of their workers or the master itself is waiting for one.
#pragma once

#include <map>
#include <set>

#include "core/master/state/cluster.h"

namespace nightjar {

class Suspects {
 public:
  explicit Suspects(const Cluster& cluster) : cluster_(cluster) {}

  // The ends of links that seem broken. They are called at the next choice.
  void AddLinkEnds(std::set<MachineId> machines) { link_ends_.merge(machines); }
  // Those of whom nobody has heard for longest come first. There are kRollCallsPerSecond, and more
  // while machines are being found lost.
  std::set<MachineId> Choose();
  // Of many machines that go at once, one has only just reported, and the job would wait a whole
  // interval longer for it. So once two working machines are overdue, all others are asked at once.
  std::vector<MachineId> ChooseForHeadCount();

 private:
  // Any machine that reports, if its answer would show that another's silence is real.
  std::optional<MachineId> ChooseControl();
  void ChooseLinkEnds(std::set<MachineId>& chosen);
  // While a server is missed: idle machines, so that its successor can go to one that is alive.
  void ChooseSpares(std::set<MachineId>& chosen) const;

  const Cluster& cluster_;
  MachineId control_ = 0;
  Moment control_chosen_{};
  std::set<MachineId> link_ends_;
  std::map<MachineId, Moment> link_ends_called_;
  Moment chosen_{};
  std::optional<Moment> head_counted_;
  std::optional<uint32_t> lost_;  // Attempts that had been lost with their machines by then.
  double allowance_ = 0;          // Roll calls that may be made at once.
};

}  // namespace nightjar
