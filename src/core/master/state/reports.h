// Takes in reports, at a cost that does not depend on the size of the job. Decisions come later.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "core/master/state/outbox.h"
#include "core/master/state/report_intervals.h"
#include "core/master/state/state_editor.h"
#include "core/master/state/store_witnesses.h"

namespace nightjar {

class Reports {
 public:
  Reports(StateEditor& state, Observations& observations, Outbox& outbox);

  // Takes in all but the carried messages. Returns nothing for an agent of another job.
  std::optional<MachineId> OnAgent(ConnectionId connection, pb::Control& message);
  // Its slot, if this is the newest attempt and was placed on that machine.
  std::optional<Slot> Admit(MachineId machine, const pb::ProcessId& process) const;
  void OnServer(ServerId id, pb::ServerReport report);
  void OnWorker(TaskIndex id, pb::WorkerReport report);
  void OnFrameUnderWay(ConnectionId connection);
  void OnClosed(ConnectionId connection);
  // Ends the job if the ledger shows anything that the store never decided.
  void CheckEcho(const pb::Fence& fence);

  // Asks the machine for its reports, which are due from now, or a usual interval after the last.
  void CallRoll(MachineId id) { CallRoll(id, /*least_slack=*/{}); }
  // Likewise, but they are due from now in any case.
  void DemandReport(MachineId id) { CallRoll(id, -cluster_.clock.report_interval()); }
  // Beside the other orders, so that they share a packet. A machine that must report more often
  // is also asked now. The store's witnesses get their marks here too.
  void SendSchedules();

  StoreWitnesses& store_witnesses() { return store_witnesses_; }

 private:
  void CallRoll(MachineId id, Duration least_slack);
  MachineId FindMachine(const pb::AgentReport& report);
  void Attach(MachineId id, ConnectionId connection);
  void SetSchedule(MachineView& machine);
  void NoteMachine(MachineId id, pb::AgentReport report);
  void TryLinks(MachineId id);
  void OrderLinkTrial(MachineView& machine);
  void NoteProcesses(MachineId id);
  void NoteProcess(MachineId id, const pb::ProcessReport& process);
  void CheckDisks(const pb::AgentReport& report);
  void NoteDiskAnswered(const MachineView& machine);
  void NoteDiskWait(ServerId id, const pb::ServerReport& report);
  void NoteReplica(ServerId server, const pb::ReplicaReport& replica);
  void CheckMark(const pb::TaskMark& mark);
  void NotePrimary(const pb::ReplicaReport& replica);
  void NoteProgress(TaskIndex id);
  void Hear(Contact& contact, const MachineView& machine, bool typical);
  void HearProcess(Slot slot);

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  Observations& observed_;
  Outbox& outbox_;
  ReportIntervals intervals_{cluster_};
  StoreWitnesses store_witnesses_{state_, outbox_};
  absl::flat_hash_map<std::string, MachineId> machines_by_name_;
  absl::flat_hash_map<ConnectionId, MachineId> agent_connections_;
  std::map<ConnectionId, std::pair<Duration, Duration>>
      unsent_schedules_;  // Interval and news gap.
  uint64_t agent_reports_ = 0;
  Moment heard_from_afar_{};  // From any machine but the master's own.
};

}  // namespace nightjar
