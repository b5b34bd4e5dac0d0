// Everything that the master sends. Callers say what to send and to whom; the contents come from
// the saved state, which is all that this class can see.
#pragma once

#include <span>

#include "master/state/observations.h"
#include "master/state/state_store.h"

namespace nightjar {

class Outbox {
 public:
  Outbox(Network& network, const pb::JobSpec& job, const pb::InputPlan& plan, SavedState saved);

  // Compares the saved placement with the one at the last call, for the two calls that follow.
  void RefreshPlacement();
  void SendPlacementChanges(ConnectionId to);
  void SendWholePlacement(ConnectionId to);

  void Launch(ConnectionId agent, Slot slot);
  // These two send nothing, and return false, until the attempt's end is saved.
  bool Stop(ConnectionId agent, const Supersession& old);
  bool Dismiss(const Supersession& old);
  void OrderDiskTrial(ConnectionId agent, uint64_t bytes);
  void Discard(ConnectionId agent, ServerId server);
  void DismissAtEnd(ConnectionId to);
  void DismissStranger(ConnectionId to);

  // Raises these tasks' attempts in the shard's ledger, and retires those that are done.
  void Fence(ConnectionId primary, ShardId shard, std::span<const TaskIndex> tasks);
  // The task's grants from this sequence number on.
  void Grants(ConnectionId worker, TaskIndex id, uint64_t first);
  void SendRelayAddresses(ConnectionId worker, const pb::RelayAddresses& addresses);
  void OrderExport(ConnectionId primary, ShardId shard);
  void OrderScoring(ConnectionId worker, uint32_t split);
  void AnswerQuery(ConnectionId to, const pb::JobStatus& status);
  void HangUp(ConnectionId connection) { network_.Close(connection); }

 private:
  bool IsOver(const Supersession& old) const;
  void AddServer(ServerId id, pb::Placement& placement) const;
  void SendDismissal(ConnectionId to, const std::string& reason, bool job_ended);

  Network& network_;
  const pb::JobSpec& job_;
  const pb::InputPlan& plan_;
  const SavedState saved_;
  // The placement at the last refresh.
  std::vector<uint64_t> epochs_;
  std::vector<std::pair<AttemptNumber, std::string>> addresses_;
  SharedBytes changes_;
  SharedBytes whole_;
};

}  // namespace nightjar
