// A replica's weights, and the queue of work that a second thread does on them: applying entries,
// reading, and encoding checkpoints. The server's event loop meanwhile goes on with the network,
// the log and the ledger. See journal/server-threads.md.
//
// Work runs one piece at a time, in the order of the calls, whichever thread does it. So a read or
// a snapshot sees exactly the entries that the ledger had when it was queued.
#pragma once

#include <deque>

#include "base/time.h"
#include "core/table/weights.h"

namespace nightjar {

// Only the thread that owns the replica's state may call this class.
class WeightsQueue {
 public:
  struct Thread {
    // Runs a task on the second thread, and then has the owner call Poll. If this is null, all work
    // is done within Run.
    std::function<void(std::function<void()>)> post;
    size_t least_bytes = 0;  // Smaller work is done within Run, unless other work is ahead of it.
    size_t most_bytes = 0;   // Run waits until no more than this is queued.
  };
  struct Sizes {
    std::vector<TableUsage> tables;
    uint64_t snapshot_bytes = 0;
    uint64_t undo_bytes = 0;
  };
  using Work = std::function<absl::Status(Weights&)>;

  WeightsQueue() = default;
  explicit WeightsQueue(std::unique_ptr<Weights> weights) : weights_(std::move(weights)) {}
  WeightsQueue(WeightsQueue&&) = default;
  // Not while this queue has a thread.
  WeightsQueue& operator=(WeightsQueue&&) = default;
  ~WeightsQueue();  // Drops the work that has not begun.

  void UseThread(Thread thread);
  // Finishes the queued work, but drops its `done` calls.
  void ReleaseThread();

  // `bytes` is what the work reads or writes. Once it has succeeded, `done` is called within this
  // call, a later Run, or Poll. It must not call this class.
  void Run(size_t bytes, Work work, std::function<void()> done = {});
  // If this is false, the next Run does such work at once, so the work may borrow the caller's
  // data.
  bool WouldQueue(size_t bytes) const { return jobs_ && (!idle() || bytes >= thread_.least_bytes); }
  void Poll(Time now);
  // The first failure of any work that Run or Poll has seen end. No later work is done.
  const absl::Status& status() const { return status_; }
  // Waits for all queued work, and calls its `done`.
  void Drain();

  // These two wait for all queued work, so they are not for the path of each step.
  Weights& operator*() const;
  Weights* operator->() const { return &**this; }
  std::shared_ptr<Weights> Share() const { return {weights_, &**this}; }
  // For the calls that touch no row: see Weights::Check and Weights::Number.
  Weights& WithoutWaiting() const { return *weights_; }
  // As of the last work that is known to have ended.
  std::vector<TableUsage> Usage() const { return idle() ? weights_->Usage() : sizes_.tables; }
  uint64_t SnapshotBytes() const {
    return idle() ? weights_->SnapshotBytes() : sizes_.snapshot_bytes;
  }
  uint64_t UndoBytes() const { return idle() ? weights_->UndoBytes() : sizes_.undo_bytes; }

 private:
  class Jobs;
  // What the owner remembers about a piece of work until it has seen it end.
  struct Pending {
    size_t bytes;
    std::function<void()> done;
  };

  bool idle() const { return pending_.empty(); }
  // Takes the results of the work that has ended, after waiting for the oldest `count` pieces.
  void Collect(size_t count);

  std::shared_ptr<Weights> weights_;
  Thread thread_;
  std::shared_ptr<Jobs> jobs_;  // Null without a thread.
  std::deque<Pending> pending_;
  size_t pending_bytes_ = 0;
  Sizes sizes_;
  Time polled_at_;
  Time advanced_at_;  // When work last ended, or was queued behind none.
  absl::Status status_;
};

}  // namespace nightjar
