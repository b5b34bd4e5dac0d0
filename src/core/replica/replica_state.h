// A replica's state in memory: what is applied, and the log entries that may not be committed yet.
#pragma once

#include <atomic>
#include <deque>

#include "core/replica/ledger.h"
#include "core/replica/server.h"
#include "core/storage/log_files.h"
#include "core/storage/snapshot_file.h"
#include "core/table/weights.h"

namespace nightjar {

struct ReplicaState {
  Ledger ledger;
  std::shared_ptr<Weights> weights;
  pb::TermHistory log;
  std::deque<SharedBytes> tail;  // The entries that are not applied yet.
  size_t tail_bytes = 0;
  LogIndex snapshot_index = 0;
  // The most that the entries applied since the newest snapshot began take on the disk, where each
  // write is padded to a whole block.
  uint64_t bytes_since_snapshot = 0;
  size_t block_bytes = 1;

  LogIndex last() const { return log.last_index(); }
  LogIndex applied() const { return last() - tail.size(); }
  const SharedBytes& TailEntry(LogIndex index) const { return tail[index - applied() - 1]; }

  void Append(SharedBytes entry);
  void KeepThrough(LogIndex index);
  // Entries of `own_term` are not checked again: this process did that when it admitted them.
  absl::Status ApplyThrough(const pb::JobShape& job, LogIndex index,
                            std::optional<uint64_t> own_term = {});
  // The ledger as it will be once the whole tail is applied.
  absl::StatusOr<Ledger> LedgerAtTip(const pb::JobShape& job) const;
  // The first record of a snapshot of what is applied.
  Bytes SnapshotHeadRecord() const;
};

struct RecoveredState {
  ReplicaState state;
  std::string damage;         // What had to be discarded, if anything.
  LogIndex lost_through = 0;  // As in LogFiles.
};

// Counts the records loaded, so that another thread can tell a long load from one that hangs.
using LoadProgress = std::atomic<uint64_t>;

// Rebuilds a replica from its files. Damage just shortens its log. That is safe, because a
// restarted replica is never trusted until its log has been compared with the others.
absl::StatusOr<RecoveredState> RecoverState(const ServerSetup& setup, ShardId shard,
                                            SnapshotFile& snapshot, LogFiles& log,
                                            LoadProgress& progress,
                                            BadBlocks bad_blocks = BadBlocks::kFail);

}  // namespace nightjar
