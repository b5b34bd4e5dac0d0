// In a cut, a primary goes on committing steps and answering reads, but for a moment it
// acknowledges no later step: see core/master/safety/cuts.h.
#pragma once

#include "core/protocol/save_points.h"
#include "core/replica/read_service.h"

namespace nightjar {

class AcknowledgementHold {
 public:
  AcknowledgementHold(const ServerContext& context, const ReplicaStorage& storage,
                      WorkerSessions& sessions, ReadService& reads)
      : context_(context), storage_(storage), sessions_(sessions), reads_(reads) {}

  void Begin() {
    const Ledger& ledger = storage_.state().ledger;
    for (auto& [connection, session] : sessions_) {
      if (session.task < ledger.tasks()) session.most_acknowledged = ledger.steps(session.task);
    }
    held_until_ = context_.now + kLongestHold;
  }

  // A worker that waits for an acknowledgement may send nothing that would bring it one.
  void Release() {
    if (!std::exchange(held_until_, std::nullopt)) return;
    for (auto& [connection, session] : sessions_) {
      const StepNumber held = std::exchange(session.most_acknowledged, WorkerSession::kAllSteps);
      if (held == WorkerSession::kAllSteps || !session.welcomed || session.refused) continue;
      if (storage_.state().ledger.steps(session.task) > held) reads_.SendBareReply(session);
    }
  }

  void Poll() {
    if (held_until_ && context_.now >= *held_until_) Release();
  }

 private:
  const ServerContext& context_;
  const ReplicaStorage& storage_;
  WorkerSessions& sessions_;
  ReadService& reads_;
  std::optional<Time> held_until_;
};

}  // namespace nightjar
