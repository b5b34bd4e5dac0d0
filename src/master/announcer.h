// Tells agents and processes what the saved state says: launches, stops, placements, dismissals.
#pragma once

#include "master/grants.h"

namespace nightjar {

class Announcer {
 public:
  Announcer(Cluster& cluster, Grants& grants);

  // Sends everyone whatever they have not had yet.
  void Announce();
  void AnnounceEnd();

 private:
  pb::Placement TakePlacementChanges();
  pb::Placement WholePlacement() const;
  void AddServer(ServerId id, pb::Placement& placement) const;
  bool Greets(Slot slot) const;
  void DismissSuperseded();
  void StopSuperseded(MachineView& machine);
  void Launch(Slot slot);

  Cluster& cluster_;
  Grants& grants_;
  // What greeted connections have had.
  std::vector<uint64_t> epochs_;
  std::vector<std::pair<AttemptNumber, std::string>> addresses_;
};

}  // namespace nightjar
