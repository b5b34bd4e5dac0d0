// Takes in reports, at a cost that does not depend on the size of the job. Decisions come later.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "master/state/master_state.h"
#include "master/state/outbox.h"

namespace nightjar {

class Reports {
 public:
  Reports(MasterState& state, Observations& observations, Outbox& outbox);

  void OnAgent(ConnectionId connection, pb::AgentReport report);
  // These two return whether the report came from the newest attempt.
  bool OnServer(ConnectionId connection, pb::ServerReport report);
  bool OnWorker(ConnectionId connection, pb::WorkerReport report);
  void OnClosed(ConnectionId connection);
  // Ends the job if a ledger line shows anything that the store never decided.
  void CheckMark(const pb::TaskMark& mark);

  // The newest attempt that reports on this connection, if any.
  std::optional<Slot> SlotOn(ConnectionId connection) const;

 private:
  MachineId FindMachine(const pb::AgentReport& report);
  void NoteProcesses(MachineId id);
  void NoteProcess(MachineId id, const pb::ProcessReport& process);
  void CheckDisks(const pb::AgentReport& report);
  void NoteDiskAnswered(const MachineView& machine);
  void NoteDiskWait(ServerId id, const pb::ServerReport& report);
  void NoteCopy(ServerId server, const pb::CopyReport& copy);
  void NotePrimary(const pb::CopyReport& copy);
  void IntroduceRelays(TaskIndex member);
  void NoteProgress(TaskIndex id);
  bool Admit(ConnectionId connection, const std::string& job, Slot slot, AttemptNumber attempt);
  void Hear(Contact& contact, ConnectionId connection, bool typical);

  MasterState& state_;
  const Cluster& cluster_ = state_.view();
  Observations& observed_;
  Outbox& outbox_;
  absl::flat_hash_map<std::string, MachineId> machines_by_name_;
  absl::flat_hash_map<ConnectionId, MachineId> agent_connections_;
  absl::flat_hash_map<ConnectionId, Slot> process_connections_;
  std::vector<std::vector<Slot>> listed_;  // By machine: newest attempts in its last report.
  uint64_t agent_reports_ = 0;
};

}  // namespace nightjar
