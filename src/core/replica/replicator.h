// The primary's side of replication for one term: it groups changes into entries, and decides
// when they are committed and when a joiner may be added.
//
// An entry is committed once it is on the disk of the primary and of every in-sync backup, of which
// there must be at least one. So any in-sync replica can take over without losing an acknowledged
// step. spec/shard.pml is the model.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "core/replica/backup_link.h"
#include "core/replica/entry_timer.h"
#include "core/replica/probation.h"
#include "core/replica/push_merger.h"
#include "core/replica/row_merger.h"
#include "core/replica/stall_watch.h"
#include "core/table/dense_window.h"

namespace nightjar {

class Replicator {
 public:
  Replicator(ServerContext& context, ReplicaStorage& storage, const pb::ShardConfig& config);

  // Takes the configuration of a later epoch in the same term.
  void Reconfigure(const pb::ShardConfig& config);
  void OnMessage(ConnectionId connection, const pb::Replication& message);
  void OnClosed(ConnectionId connection);

  // Returns the entry that is collecting changes, and starts one if need be. Its commit proves that
  // this replica was still the primary after the call, so even an empty one is of use.
  Bytes& OpenEntry();
  LogIndex open_index() const { return storage_.state().last() + 1; }
  // Adds a checked step to the entry that OpenEntry gave. Only while serving.
  void AddStep(const Step& step, std::optional<Time> read_at);

  // Advances the commit index, and applies the entries up to it.
  void Commit();
  // Seals the open entry if it is due, and sends to the backups. `awaited` says that someone is
  // waiting for that entry's commit.
  void Poll(bool awaited);

  uint64_t term() const { return term_; }
  // True once it has committed an entry of its own term.
  bool serving() const { return storage_.state().applied() >= first_index_; }
  uint64_t replicated_bytes() const { return replicated_bytes_; }
  size_t uncommitted_bytes() const { return storage_.state().tail_bytes + open_bytes(); }
  // The most uncommitted bytes to accept. Every Hello, fence and step waits behind them.
  size_t QueueLimit() const;
  // How many more bytes of steps the slowest joiner allows for now. See catch_up_throttle.h.
  int64_t Headroom() const;
  // Call while a worker is paused for lack of headroom, so that reports can name the joiner.
  void NoteYield();
  void Report(pb::ReplicaReport& replica, pb::ServerReport& report) const;

 private:
  // A backup goes through four states, and returns to the first if the master drops it:
  //
  // 1. Copying: it has no `join_index`, and commits do not wait for it.
  // 2. Counted: it is near the log's end, has a `join_index`, and commits wait for it.
  // 3. `caught_up`: it holds every committed entry, and the primary reports that to the master.
  // 4. `in_sync`: the master has listed it, so it may become the primary.
  //
  // A backup on `probation` stays in the first state until the master ends that.
  struct Progress {
    std::shared_ptr<BackupLink> link;
    bool in_sync = false;
    std::optional<Probation> probation;
    // Set once commits wait for this joiner. It has caught up when it has synced this entry, which
    // is at or after every entry that was committed without it.
    std::optional<LogIndex> join_index;
    bool caught_up = false;
    std::optional<Time> yielded_at;  // When training last had to yield to this joiner.
    bool counts() const { return in_sync || join_index.has_value(); }
    BackupLink::Standing standing() const {
      using enum BackupLink::Standing;
      return counts() ? kCounted : probation ? kOnProbation : kCopying;
    }
    bool throttles() const { return standing() == BackupLink::Standing::kCopying; }
    int64_t Headroom(Time now) const {
      return throttles() ? link->throttle().Headroom(now) : CatchUpThrottle::kNoLimit;
    }
  };

  size_t open_bytes() const {
    return open_.size() + merger_.bytes() + row_merger_.bytes() + dense_.bytes();
  }
  bool OpenIsFull() const;
  bool HasSlowLink() const;
  bool HasSlowDisk() const;
  size_t MostEntriesAhead() const;
  Weights& WeightsToNumber() const;
  void Seal();
  const Progress* JoinerToHold() const;
  void AdvanceJoin(Progress& backup);
  Probation::Reading ReadProgress(const BackupLink& link) const;
  void WatchProbation(Progress& backup);
  using Replicas = absl::InlinedVector<const pb::Member*, 3>;
  // The replicas that commits wait for, and that have yet to sync this entry.
  Replicas Lacking(LogIndex index) const;
  // The replicas that lack the oldest uncommitted entry.
  Replicas Lagging() const;
  void TimeReplicas();
  void WatchForStall();
  // When the oldest uncommitted entry began to wait for the replicas.
  Time WaitBegan() const { return std::max(sealed_at_.front(), committed_at_); }

  ServerContext& context_;
  ReplicaStorage& storage_;
  const pb::Member self_;
  const uint64_t term_;
  const LogIndex first_index_;
  const bool numbering_searches_ = std::ranges::any_of(context_.job().matrices(), NumbersItsRows);
  std::vector<Progress> backups_;
  bool on_hold_ = false;         // As in ShardConfig.
  bool awaits_release_ = false;  // Only the hold keeps an entry from being committed.
  Bytes open_;
  // These three sum the open entry's pushes. Sealing the entry adds their sums to it.
  PushMerger merger_;
  RowMerger row_merger_;
  DenseWindow dense_;  // Also added whenever its window is full.
  bool open_ends_window_ = false;
  Step unmerged_;
  std::vector<Bytes> numbered_;          // For each of its sections.
  std::optional<uint64_t> window_rows_;  // Weights::WindowRows() after all admitted steps.
  Time opened_at_;
  size_t usual_entry_bytes_ = 0;
  uint64_t logged_bytes_ = 0;
  uint64_t replicated_bytes_ = 0;
  std::deque<Time> sealed_at_;  // Of this term's uncommitted entries.
  Time configured_at_;
  Time committed_at_;        // When the commit index last advanced.
  double timely_bytes_ = 0;  // What the replicas have lately committed in kLongestQueue.

  struct Times {
    Duration waited{};  // By commits, for this replica alone.
    Duration busy{};    // With any entry left to sync.
    bool is_awaited = false;
    bool is_busy = false;
  };
  std::map<ServerId, Times> times_;
  Time polled_at_;
  EntryTimer timer_{context_};
  StallWatch stall_watch_;
  std::optional<ServerId> stalled_;
  SlowBackupWatch slow_watch_;
};

}  // namespace nightjar
