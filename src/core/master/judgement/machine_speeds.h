// Compares machines by what their agents measured when they started.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// What the machine's quota and its host allow one server. Unlike the measurements, this is exact.
double ShareOfACore(const MachineView& machine);

class MachineSpeeds {
 public:
  explicit MachineSpeeds(const Cluster& cluster);

  // How fast a server should be there, as a multiple of the usual machine. 1 if not measured.
  double Of(const MachineView& machine) const;
  // Likewise for a worker, which needs no disk.
  double OfProcessor(const MachineView& machine) const;
  // Lower is faster, within its share of a core. Machines within a tenth of each other mostly have
  // the same rank.
  int Rank(MachineId id) const { return ranks_[id]; }

 private:
  double usual_cpu_;
  double usual_disk_;
  std::vector<int> ranks_;
};

}  // namespace nightjar
