// The end of a job: settling the model, exporting the shards, scoring, and publishing.
// core/master/finisher.h gives the order.
#pragma once

#include <set>

#include "core/master/safety/fences.h"

namespace nightjar {

class Finish {
 public:
  Finish(StateEditor& state, Outbox& outbox, MasterHost& host, std::unique_ptr<Finisher> finisher);

  void Review();
  // Sends the orders that the saved state allows, and publishes once that decision is saved.
  void Send();
  void OnEvalResult(TaskIndex from, const pb::EvalResult& result);

  // Takes the place of Review while the model is published. A master is as hung as any process
  // whose calls to storage get nowhere.
  void WatchPublishing();
  bool publishing_hung() const;

  // How many workers there is held-out data for.
  size_t ScorersWanted() const;

 private:
  bool AwaitsSettlement(const pb::MasterState& state) const;
  enum class Stage { kSettling, kScoring, kClosing };
  void ListOrders(Stage stage);
  bool Settle();
  void CheckDamage(bool final);
  bool CollectParts();
  bool MakeRoomForExport();
  bool TotalsAgree();
  void OrderExports();
  void RestartOneWorker();
  void OrderScoring();
  void OrderScore(TaskIndex id);
  void Publish();

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  Outbox& outbox_;
  MasterHost& host_;
  const std::unique_ptr<Finisher> finisher_;
  std::vector<Reminder> exports_;
  Stage stage_ = Stage::kSettling;
  std::set<uint32_t> unscored_;  // Of that stage.
  std::set<uint32_t> unassigned_;
  std::optional<pb::JobResults> results_;
  Time storage_progress_;
  std::optional<Moment> room_made_;  // When the save points were dropped for the export.
  const uint32_t earlier_stalls_ = cluster_.draft.publishing_stalls();
};

}  // namespace nightjar
