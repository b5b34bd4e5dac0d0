// Commits new attempt numbers, joins and retirements in every shard's ledger.
//
// A fence tells a shard to refuse a task's earlier attempts. The master launches a task's new
// attempt only once every shard has committed its fence, so a paused predecessor that wakes up
// cannot push the same step again.
//
// A task that joined at clock 0 would stall every read. One that joined below a clock that a read
// has needed would break the staleness bound in hindsight. So it joins in two phases, each saved
// before it is ordered. spec/join.pml is the model.
//
//   1. Every shard holds the task at its own lowest clocks, and answers with them.
//   2. Every shard moves the task to the highest answer for each matrix.
//
// Only then does its worker learn where the servers are. Every order says how many tasks there are,
// so no ledger sees all of its tasks retire while another is still to join.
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
    pb::JoinStage stage = pb::NUMBERED;
    bool Covers(const Line& other) const {
      return attempt >= other.attempt && retired >= other.retired && !IsBefore(stage, other.stage);
    }
  };
  struct Ledger {
    std::vector<Line> sent;
    std::vector<Line> committed;
    Reminder reminder;
    uint64_t down_epoch = 0;
  };

  // For one task: the most splits begun and the highest clocks that any shard has reported.
  struct Furthest {
    uint64_t splits = 0;
    std::vector<uint64_t> held_at;
  };

  void AddNewTasks();
  void ForgetIfRecovered(ShardId shard);
  void Complete(TaskIndex id, ShardId newest);

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  Outbox& outbox_;
  std::vector<Ledger> ledgers_;
  std::vector<Furthest> furthest_;
  Moment next_round_{};
};

}  // namespace nightjar
