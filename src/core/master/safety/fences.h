// Commits new attempt numbers and retirements in every shard's ledger.
#pragma once

#include "core/master/state/outbox.h"
#include "core/master/state/state_editor.h"

namespace nightjar {

// Repeats an order to a shard's primary: at once if that changes, and now and then in any case.
class Reminder {
 public:
  bool Due(const Cluster& cluster, ShardId shard);

 private:
  ConnectionId connection_ = 0;
  uint64_t term_ = 0;
  bool serving_ = false;
  Moment sent_{};
};

class Fences {
 public:
  Fences(StateEditor& state, Outbox& outbox);

  void Send();
  void OnEcho(ServerId from, const pb::Fence& fence);

 private:
  struct Line {
    AttemptNumber attempt = 0;
    bool retired = false;
    bool Covers(const Line& other) const {
      return attempt >= other.attempt && retired >= other.retired;
    }
  };
  struct Ledger {
    std::vector<Line> sent;
    std::vector<Line> committed;
    Reminder reminder;
    uint64_t down_epoch = 0;
  };

  void ForgetIfRecovered(ShardId shard);
  void Complete(TaskIndex id, ShardId newest);

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  Outbox& outbox_;
  std::vector<Ledger> ledgers_;
  Moment next_round_{};
};

}  // namespace nightjar
