// Ends attempts and numbers their successors: after failures, for drains, and to spread load.
#pragma once

#include "master/links.h"
#include "master/liveness.h"

namespace nightjar {

class Attempts {
 public:
  explicit Attempts(Cluster& cluster) : cluster_(cluster), liveness_(cluster), links_(cluster) {}

  // Replaces what must go. `scorers_wanted` workers are kept running after their tasks retire.
  void Replace(size_t scorers_wanted);
  // Finds machines for attempts without one. The shards must have been reviewed since Replace.
  void Place();

 private:
  void ReviewServer(ServerId id);
  void ReviewWorker(TaskIndex id);
  void MendLinks();
  void KeepScorers(size_t wanted);
  void SpreadLoad();
  bool StillGathering();
  bool SpendCrash(Slot slot, const Verdict& verdict);
  void Supersede(Slot slot, const Verdict& verdict);
  void Record(Slot slot, const Verdict& verdict);
  void Release(Slot slot);
  void Renumber(Slot slot);
  void Assign(Slot slot, MachineId machine);
  Duration LaunchDelay(Slot slot) const;

  Cluster& cluster_;
  Liveness liveness_;
  Links links_;
  bool gathering_ = true;
  Moment last_spread_{};
};

}  // namespace nightjar
