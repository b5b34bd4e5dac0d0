// Everything that the master sends. Callers say what to send and to whom; the contents come from
// the saved state, which is all that this class can see.
#pragma once

#include <span>

#include "core/master/state/observations.h"
#include "core/master/state/state_store.h"

namespace nightjar {

class Outbox {
 public:
  Outbox(Network& network, const pb::JobShape& job, const std::string& description,
         const WorkPlan& plan, SavedState saved);

  // Compares the saved placement with the one at the last call, for the two calls that follow.
  void RefreshPlacement();
  // A worker gets only those that move a primary or concern a pause, and a server none unless its
  // own shards have one.
  void SendPlacementChanges(const Route& to);
  void SendWholePlacement(const Route& to);

  void Launch(ConnectionId agent, Slot slot);
  // Sends nothing, and returns false, until the attempt's end is saved.
  bool Stop(ConnectionId agent, const Supersession& old);
  void SetSchedule(ConnectionId agent, Duration interval, Duration news_gap);
  void CallRoll(ConnectionId agent, Moment now);
  void OrderDiskTrial(ConnectionId agent, uint64_t bytes);
  void OrderLinkTrial(ConnectionId agent, ServerId server);
  void OrderLinkSurvey(ConnectionId agent, const pb::LinkSurvey& survey);
  void Discard(ConnectionId agent, ServerId server);
  void MarkStore(ConnectionId agent, double master_since);
  void DismissAtEnd(ConnectionId agent);

  // Raises these tasks' attempts and stages in the shard's ledger, and retires those that are done.
  void Fence(const Route& primary, ShardId shard, std::span<const TaskIndex> tasks);
  // The task's grants from this sequence number on.
  void Grants(const Route& worker, TaskIndex id, uint64_t first);
  void OrderExport(const Route& primary, ShardId shard, bool is_last_resort);
  // Its number must be saved.
  void OrderCut(const Route& primary, ShardId shard, const pb::SavePoint& save_point,
                pb::CutOrder::Step step);
  void OrderScoring(const Route& worker, uint32_t split);
  void AnswerQuery(ConnectionId to, const pb::JobStatus& status);
  void HangUp(ConnectionId connection) { network_.Close(connection); }

 private:
  bool IsOver(const Supersession& old) const;
  void AddServer(ServerId id, pb::Placement& placement) const;
  // The frame is `order` followed by `rest`, which protobuf reads as one message.
  void Send(const Route& to, pb::Control order, SharedBytes rest = nullptr);

  Network& network_;
  const pb::JobShape& job_;
  const std::string& description_;
  const WorkPlan& plan_;
  const SavedState saved_;
  // The placement at the last refresh.
  std::vector<pb::ShardConfig> configs_;
  std::vector<std::pair<AttemptNumber, std::string>> addresses_;
  uint32_t pause_ = 0;
  SharedBytes changes_;
  std::vector<bool> concerned_;  // By server: whether any of them touches its shards.
  SharedBytes primary_changes_;
  SharedBytes whole_;
};

}  // namespace nightjar
