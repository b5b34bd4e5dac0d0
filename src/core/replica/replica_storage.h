// A replica's data, in memory and on disk, whether it is a primary or a backup. ReplicaStorage
// writes the log, has checkpoints taken, and drops the log that they cover.
//
// Every call is made on the server's event loop. The files are read and written on other threads,
// the lanes of disk_lanes.h, whose results arrive in a later Poll. The weights have a thread too:
// see weights_queue.h.
#pragma once

#include "core/replica/checkpoint_loader.h"
#include "core/replica/checkpointer.h"

namespace nightjar {

class ReplicaStorage {
 public:
  // The files that are being read for one backup. While a read is under way, they are its lane's.
  struct OpenFiles {
    std::vector<CheckpointName> names;
    std::optional<LogIndex> draft;  // In place of names: see Checkpointer::draft.
    uint64_t written_bytes = CheckpointReader::kAllWritten;
    std::unique_ptr<CheckpointReader> checkpoints;
    std::optional<LogReader> log;
  };
  struct CheckpointRun {
    Bytes records;
    bool last = false;
  };

  ReplicaStorage(ServerContext& context, ShardId shard);

  ShardId shard() const { return shard_; }
  // False while the replica loads or receives checkpoints, and for good after a failure. Call
  // state() only while this is true.
  bool ready() const { return state_.has_value() && !failed_; }
  bool loading() const { return !state_ && !receiver_; }  // It does not yet know what it holds.
  bool failed() const { return failed_; }
  // The replica has failed because its files have a format that this release does not know.
  bool needs_other_release() const { return needs_other_release_; }
  // A read has failed while loading. The files are left as they are, and tried again and again.
  bool unreadable() const { return unreadable_ && loading(); }
  // Makes the next try at loading skip unreadable blocks. Call this once a primary can resend them.
  void GiveUpUnreadable();
  // Not OK while it has no snapshot and cannot read the initial weights. Only a snapshot mends
  // that.
  const absl::Status& initial_weights() const { return initial_weights_; }
  // An empty successor puts off reading initial weights that come from storage, since a primary's
  // snapshot would replace them. It reads them if no primary calls for a few seconds.
  bool awaits_primary() const { return awaits_primary_until_.has_value(); }
  void NotePrimaryIsThere();
  void StopAwaitingPrimary();
  const std::string& error() const { return error_; }
  const ReplicaState& state() const { return *state_; }
  LogIndex synced() const { return synced_; }  // The last entry that is safely on the disk.
  // That entry's index and term, also after a failure. Nothing while the replica is loading.
  std::optional<pb::LogPosition> SyncedPosition() const;
  const pb::LastSync& predecessor() const { return predecessor_; }
  // Call before acknowledging anything, as this attempt may get in sync without a write. Until then
  // the predecessor's note may still be needed.
  void ClaimSyncNote();
  bool files_damaged() const { return damaged_through_.has_value(); }
  bool damage_recurs() const { return damage_recurs_; }
  LogIndex lost_through() const { return lost_through_; }  // As in LogFiles.

  void Append(SharedBytes entry);
  // Drops the entries after `index`, which an earlier primary wrote and never committed.
  void KeepThrough(LogIndex index, bool primary_is_complete);
  // Applies the entries up to the commit index `index`, as far as they are synced here.
  void Commit(LogIndex index, std::optional<uint64_t> own_term = {});
  // Likewise, for a backup, whose weights nobody reads. It leaves entries for a later call while
  // the weights' thread has enough to do, within a bound.
  void CommitAtOwnPace(LogIndex index);
  void Fail(const absl::Status& status);
  void Poll();
  // These take the results of the weights' queued work, and so may fail the replica. The second
  // waits for all of it.
  void PollWeights();
  void DrainWeights();

  // ReadLog and ReadCheckpoints read the files back for a backup that is catching up. The result is
  // empty if the data is gone or damaged, and the caller must then start over.
  void ReadLog(std::shared_ptr<OpenFiles> source, LogIndex from, size_t max_bytes,
               std::function<void(std::vector<SharedBytes>)> done);
  // The first call for a `source` must be while checkpoints_settled(), with names from the state.
  void ReadCheckpoints(std::shared_ptr<OpenFiles> source, size_t max_bytes,
                       std::function<void(std::optional<CheckpointRun>)> done);
  // Closing a file that has been replaced frees its blocks, which is no work for the event loop.
  void Close(std::shared_ptr<OpenFiles> source);

  // Call the next four only while ready().
  Checkpointer& checkpointer() { return *checkpointer_; }
  bool checkpoints_settled() const { return !checkpointer_->finishing(); }
  bool checkpoint_is_awaited() const { return checkpointer_->IsAwaited(); }
  // Its first state came from a save point, and its disk has no snapshot yet.
  bool needs_base() const { return context_.job().has_base() && state_->checkpoint_index == 0; }
  // No checkpoint advances while another thread has the weights from LendWeights.
  bool can_checkpoint() const { return ready() && lent_weights_.expired(); }
  bool checkpoint_underway() const { return can_checkpoint() && checkpointer_->busy(); }
  // While some replica is not in sync, as much log as the disk has room for is kept for its return.
  void SetReplicasInSync(size_t replicas) { replicas_in_sync_ = replicas; }
  size_t replicas_in_sync() const { return replicas_in_sync_; }
  // The log on disk holds every entry after this one, and perhaps some before it.
  LogIndex dropped_through() const { return dropped_through_; }
  // Keeps the entries after `index` on the disk, even once a checkpoint covers them.
  void Pin(std::optional<LogIndex> index) {
    if (pin_ && !index) dropped_at_ = {};
    pin_ = index;
  }
  // About how many bytes the log holds after `index`.
  uint64_t LogBytesAfter(LogIndex index) const;

  bool writing_log() const { return ready() && writing_through_; }
  // How long the disk has had work to do, and has finished none of it. While a replica loads, each
  // record counts, and so does any progress in making its weights.
  Duration DiskWait() const;
  Duration DiskIdle() const { return std::min(DiskWait(), lanes_.Idle()); }
  // The most bytes that any one piece of the disk's pending work writes.
  uint64_t LargestWriteBytes() const;
  // When making or exporting weights last showed progress, for any shard of this server.
  Time advanced() const { return advanced_; }

  // Unless it has only deltas, the first piece discards all that this replica holds. Deltas need a
  // checkpoint of the whole log. The replica is ready again once the last piece is written.
  void ReceiveCheckpoints(const pb::SnapshotPiece& piece, std::function<void()> written);
  bool IsAllInCheckpoints() const;
  void AbandonReceiving();

  // While the result lives, another thread may read the weights. No step may be applied.
  std::shared_ptr<const Weights> LendWeights();

 private:
  void RunToRead(DiskLanes::Files files, DiskLanes::Work work, std::function<void(bool)> done);
  void Load(BadBlocks bad_blocks = BadBlocks::kFail);
  void LoadUnlessEmpty();
  void NoteUnreadable(const absl::Status& status);
  void SetState(ReplicaState state);
  // Leaves the replica without a state, and stops all that was under way with it.
  std::optional<ReplicaState> TakeState();
  void Discard();
  LogTurns::Need LogNeed();
  void WriteLog();
  bool MayPutOffNextEntry() const;
  void TendCheckpoints();
  void OnSnapshot(LogIndex index);
  void DropLog(LogIndex through);

  ServerContext& context_;
  const ShardId shard_;
  SyncNote& sync_note_;
  const pb::LastSync predecessor_;
  DiskLanes lanes_;

  // Only the lanes touch these.
  LogFiles log_files_;
  CheckpointFiles checkpoint_files_;

  LoadProgress load_progress_;   // Written by a lane.
  uint64_t records_loaded_ = 0;  // At the last Poll.
  Time storage_progress_;        // Also as of the last Poll.
  Time advanced_;

  std::optional<ReplicaState> state_;
  std::optional<Checkpointer> checkpointer_;  // Of that state.
  // From the first piece until the last has come. Only the lanes use the object.
  std::shared_ptr<CheckpointReceiver> receiver_;
  bool failed_ = false;
  bool needs_other_release_ = false;
  bool unreadable_ = false;
  absl::Status initial_weights_;
  std::optional<Time> load_again_at_;
  std::optional<Time> awaits_primary_until_;
  std::string error_;

  LogIndex synced_ = 0;
  LogIndex lost_through_ = 0;
  std::optional<LogIndex> writing_through_;
  Time log_written_at_;
  uint64_t mean_entry_bytes_ = 0;  // Of the latest entries.
  LogIndex dropped_through_ = 0;
  std::pair<Generation, LogIndex> dropped_at_;  // Log goes once for each generation and checkpoint.
  std::optional<LogIndex> pin_;
  size_t replicas_in_sync_ = 0;

  // Reading back has failed. The files are whole again once a snapshot covers this entry.
  std::optional<LogIndex> damaged_through_;
  bool files_damaged_ = false;  // No snapshot has been finished since.
  // Damage that is found this soon after the last was mended shows a disk that cannot be trusted.
  static constexpr Duration kMendingLasts = 30s;
  std::optional<Time> mended_at_;
  bool damage_recurs_ = false;
  std::weak_ptr<const Weights> lent_weights_;
};

}  // namespace nightjar
