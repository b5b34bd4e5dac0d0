// Chooses whom to ask about a link that seems broken, and what their answers mean for a placement.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

struct SurveyPlan {
  std::set<MachineId> asked;
  std::map<std::string, MachineId> sites;
};
// The `ends` of the links come first, then the machines to which their work could move. The plan's
// size is bounded, however large the cluster is.
SurveyPlan PlanSurvey(const Cluster& cluster, const std::set<MachineId>& ends);

// It has a replica in sync, or workers where one has trained. Of two sides of a cut, that with more
// such machines has the job, however many idle ones the other has.
bool CarriesJob(const Cluster& cluster, MachineId id);

struct BrokenLinks {
  uint32_t to_carriers = 0;
  uint32_t in_all = 0;
  auto operator<=>(const BrokenLinks&) const = default;
};
// To the machines that the slot would have to reach from this one, and is known not to.
BrokenLinks CountBrokenLinks(const Cluster& cluster, Slot slot, MachineId id);

}  // namespace nightjar
