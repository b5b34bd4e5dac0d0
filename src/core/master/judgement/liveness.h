// Decides that an attempt has ended, or must be taken to have. A wrong verdict costs only time.
#pragma once

#include "core/master/judgement/progress.h"

namespace nightjar {

class Liveness {
 public:
  explicit Liveness(const Cluster& cluster) : cluster_(cluster), progress_(cluster) {}

  // Gathers what the servers say, for the calls that follow.
  void Survey();
  std::optional<Verdict> Judge(Slot slot) const;

 private:
  std::optional<Verdict> JudgeExit(Slot slot) const;
  std::optional<Verdict> JudgeSilence(Slot slot) const;
  void SurveyMachines();
  Duration PatienceWith(Slot slot) const;
  Duration LostMachineLimit(Slot slot) const;
  Duration RunningProcessLimit(Slot slot) const;
  bool IsSetAside(Slot slot) const {
    return slot.is_server() && cluster_.servers[slot.id].set_aside;
  }
  bool Corroborated(Slot slot) const;
  bool WasSentToLostMachine(Slot slot) const;
  bool LostWithAnother(const MachineView& machine) const;
  Duration SilenceOf(Slot slot, const Contact& contact, bool corroborated) const;

  const Cluster& cluster_;
  Progress progress_;
  // How long other processes have missed each newest attempt.
  std::vector<Duration> missed_tasks_;
  std::vector<Duration> missed_servers_;
  bool nobody_trains_ = false;   // The shards are ready, and get neither steps nor reads.
  Duration common_allowance_{};  // For every machine, from how late the others have been.
  bool most_machines_silent_ = false;
  Moment most_steady_since_{};  // Half of the working machines have reported on time since.
  Moment last_arrival_{};       // Of a machine with work, at this master.
  Moment deaf_until_{};  // Most servers were silent, so the fault may have been the master's.
};

}  // namespace nightjar
