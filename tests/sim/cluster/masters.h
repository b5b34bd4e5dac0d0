// Submits the job, and runs each master that an agent starts against the simulated store. Asks
// every master that is still alive, deposed or not, for the status.
#pragma once

#include <deque>

#include "core/master/master.h"
#include "sim/cluster/loss_check.h"

namespace nightjar::sim {

// Real time and bytes, which show where one master stops scaling. They never affect a run.
struct MasterCost {
  Duration busy{};
  Duration checking{};  // The part of that which the audit took.
  size_t largest_state = 0;
};

class Masters {
 public:
  Masters(Stage& stage, StagedJob& job, std::deque<Machine>& machines);
  Masters(Stage& stage, std::deque<Machine>& machines) : Masters(stage, stage.first, machines) {}

  pb::CurrentJob FirstRecord() const;
  void Submit();
  // A continuation is as old as its chain.
  void TakeAgeFrom(const Masters& first) { submitted_ = first.submitted_; }
  Process* newest() const { return hosts_.empty() ? nullptr : hosts_.back().process; }
  pb::MasterState SavedState() const;
  const pb::JobStatus& last_answer() const { return last_answer_; }
  const MasterCost& cost() const { return cost_; }
  const LossCheck& losses() const { return losses_; }

 private:
  class Host;
  struct Running {
    Process* process;
    Host* host;
  };

  void Watch();

  Stage& stage_;
  StagedJob& job_;
  std::deque<Machine>& machines_;
  Time submitted_ = stage_.world.now();
  std::vector<Running> hosts_;
  pb::JobStatus last_answer_;
  MasterCost cost_;
  LossCheck losses_{machines_, job_.audit};
};

}  // namespace nightjar::sim
