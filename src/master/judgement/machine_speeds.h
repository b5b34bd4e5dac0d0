// Compares machines by what their agents measured when they started.
#pragma once

#include "master/state/cluster.h"

namespace nightjar {

class MachineSpeeds {
 public:
  explicit MachineSpeeds(const Cluster& cluster);

  // How fast a server should be there, as a multiple of the usual machine. 1 if not measured.
  double Of(const MachineView& machine) const;
  // Lower is faster. Machines within a tenth of each other mostly have the same rank.
  int Rank(const MachineView& machine) const;

 private:
  double usual_cpu_;
  double usual_disk_;
};

}  // namespace nightjar
