// A replica's state in memory: what is applied, and the log entries that may not be committed yet.
#pragma once

#include <deque>

#include "core/replica/generations.h"
#include "core/replica/ledger.h"
#include "core/replica/weights_queue.h"
#include "core/storage/checkpoint_files.h"

namespace nightjar {

struct StoredDelta {
  DeltaSpan span;
  uint64_t bytes = 0;
};

struct ReplicaState {
  Ledger ledger;
  mutable WeightsQueue weights;  // Mutable, because reads queue too.
  pb::TermHistory log;
  std::deque<SharedBytes> tail;  // The entries that are not applied yet.
  size_t tail_bytes = 0;
  // The last entry that the checkpoints on the disk cover. Unless it is 0, they are a snapshot and
  // these deltas.
  LogIndex checkpoint_index = 0;
  std::vector<StoredDelta> deltas;
  uint64_t stored_snapshot_bytes = 0;
  Generations generations;
  // The most that the entries applied since checkpoints were last loaded take on the disk, where
  // each write is padded to a whole block.
  uint64_t applied_bytes = 0;
  size_t block_bytes = 1;
  // The last of the applied entries, which the ledger has, but which are still queued for the
  // weights.
  size_t queued_entries = 0;
  size_t queued_bytes = 0;

  LogIndex last() const { return log.last_index(); }
  LogIndex applied() const { return last() - tail.size(); }
  const SharedBytes& TailEntry(LogIndex index) const { return tail[index - applied() - 1]; }

  void Append(SharedBytes entry);
  void KeepThrough(LogIndex index);
  // Entries of `own_term` are not checked again: this process did that when it admitted them. If
  // the weights have a thread, a failure may show only later, in their status.
  absl::Status ApplyThrough(const pb::JobShape& job, LogIndex index,
                            std::optional<uint64_t> own_term = {});
  // The ledger as it will be once the whole tail is applied.
  absl::StatusOr<Ledger> LedgerAtTip(const pb::JobShape& job) const;

  void StartGeneration();
  // The first record of a checkpoint of what is applied.
  Bytes HeadRecord(const CheckpointName& name) const;
  // That checkpoint, which ends with entry `index`, is now on the disk.
  void NoteCheckpoint(const CheckpointName& name, LogIndex index, uint64_t bytes);
  uint64_t StoredDeltaBytes() const;
  // The files that bring a replica up to `checkpoint_index`, if it holds nothing, or else if it has
  // a checkpoint of entry `held`. None if no deltas do that.
  std::vector<CheckpointName> CheckpointsAfter(std::optional<LogIndex> held) const;
};

}  // namespace nightjar
