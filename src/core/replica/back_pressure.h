// Stops reading from workers while too much is uncommitted, or while a joiner must gain on the log.
// It also holds back large requests for which there is no room yet.
// This cannot deadlock, because neither commits nor joiners need anything from a worker.
#pragma once

#include <deque>
#include <map>

#include "core/replica/intake.h"
#include "core/replica/ledger.h"
#include "core/replica/quiet_tasks.h"
#include "core/replica/replicator.h"
#include "core/replica/worker_sessions.h"

namespace nightjar {

class BackPressure {
 public:
  BackPressure(ServerContext& context, Replicator& replicator, const Ledger& tip, QuietTasks& quiet)
      : context_(context), replicator_(replicator), tip_(tip), quiet_(quiet) {}

  // Call once the step is in the open entry. It began when the worker got its weights.
  void OnStep(const WorkerSession& session, Time began, size_t bytes, bool has_keys);
  // A large request follows on this connection, and then it has arrived.
  void OnAnnounced(ConnectionId connection, uint64_t bytes);
  void OnArrived(ConnectionId connection);
  void OnClosed(ConnectionId connection);
  // Resumes as many workers as there is room for. `applied` is the last committed entry.
  void Poll(LogIndex applied);

  bool active() const { return !queue_.empty() || intake_.holds_any(); }
  bool IsPaused(ConnectionId connection) const {
    return paused_.contains(connection) || intake_.Holds(connection);
  }
  // It is paused for a joiner's sake. Its reads then wait too, or its next step would begin, and
  // count as waiting, during this pause.
  bool Yields(ConnectionId connection) const;

 private:
  struct Pause {
    ConnectionId connection;
    TaskIndex task;
    Time since;          // When its last step began: the way here is part of the worker's wait.
    int64_t step_bytes;  // Of its last step.
    LogIndex entry;      // The one that holds that step.
  };

  bool LacksHeadroom() const { return replicator_.Headroom() < expected_bytes_; }
  bool MustYield() const { return LacksHeadroom() && !SomeTaskIsOverdue(); }
  bool SomeTaskIsOverdue() const;
  void Resume(const Pause& pause);
  void LetRequestsIn();
  void UpdateReading(ConnectionId connection);
  void ExpectNoStep(ConnectionId connection);

  ServerContext& context_;
  Replicator& replicator_;
  const Ledger& tip_;
  QuietTasks& quiet_;
  Intake intake_{context_};
  std::map<TaskIndex, Time> stepped_at_;  // When each task's last step arrived.
  std::deque<Pause> queue_;               // Earliest `since` first.
  std::map<ConnectionId, bool> paused_;   // The same connections, and whether each yields.
  // Workers that were resumed and have sent no step since, with the likely size of that step.
  std::map<ConnectionId, int64_t> expected_;
  int64_t expected_bytes_ = 0;  // Their sum.
};

}  // namespace nightjar
