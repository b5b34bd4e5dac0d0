// A second job, which is submitted while the first runs.
#pragma once

#include "sim/cluster/masters.h"

namespace nightjar::sim {

class TwoJobs {
 public:
  // All must outlive this.
  TwoJobs(Stage& stage, std::deque<Machine>& machines, Masters& first);

  // Once faults have stopped: each job must advance whenever the scheduler lets it run, and both
  // must succeed. The first job's audit gets any violation.
  void DemandSuccess();

 private:
  void Watch();

  Stage& stage_;
  Masters& first_;
  Masters second_;
};

}  // namespace nightjar::sim
