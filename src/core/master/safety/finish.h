// The end of a job: setting the level, exporting the shards, scoring held-out data, and publishing.
#pragma once

#include <set>

#include "core/master/safety/fences.h"

namespace nightjar {

class Finish {
 public:
  Finish(MasterState& state, Outbox& outbox, MasterHost& host);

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
  void ListOrders(bool level);
  bool SetLevel();
  void CheckDamage(bool final);
  bool CollectParts();
  bool TotalsAgree();
  void OrderExports();
  void OrderScoring();
  void OrderScore(TaskIndex id);
  void Publish();

  MasterState& state_;
  const Cluster& cluster_ = state_.view();
  Outbox& outbox_;
  MasterHost& host_;
  std::vector<Reminder> exports_;
  std::set<uint32_t> unscored_;
  std::set<uint32_t> unassigned_;
  pb::EvalSums sums_;
  std::optional<pb::Publication> publication_;
  Time storage_progress_;
  const uint32_t earlier_stalls_ = cluster_.draft.publishing_stalls();
};

}  // namespace nightjar
