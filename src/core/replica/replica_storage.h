// A replica's data, in memory and on disk, whatever its role. It writes the log, takes snapshots
// and drops the log that they cover. All its disk work runs in order on one background lane.
#pragma once

#include "core/replica/context.h"
#include "core/replica/replica_state.h"

namespace nightjar {

class ReplicaStorage {
 public:
  struct SnapshotRun {
    std::shared_ptr<SnapshotReader> reader;
    Bytes records;
    bool last = false;
  };

  ReplicaStorage(ServerContext& context, ShardId shard);

  ShardId shard() const { return shard_; }
  // False while it loads or receives a snapshot, and for good after a failure. state() needs it.
  bool ready() const { return state_.has_value() && !failed_; }
  bool loading() const { return !state_ && !receiving_; }  // It does not yet know what it holds.
  bool failed() const { return failed_; }
  // It has failed because its files have a format that this release does not know.
  bool needs_other_release() const { return needs_other_release_; }
  // A read has failed while loading. The files are left as they are, and tried again and again.
  bool unreadable() const { return unreadable_ && loading(); }
  // A primary can supply what is unreadable, so the next try gives that up.
  void GiveUpUnreadable();
  const std::string& error() const { return error_; }
  const ReplicaState& state() const { return *state_; }
  LogIndex synced() const { return synced_; }  // The last entry that is safely on the disk.
  LogIndex lost_through() const { return lost_through_; }  // As in LogFiles.

  void Append(SharedBytes entry);
  // Drops the entries after `index`, which an earlier primary wrote and never committed.
  void KeepThrough(LogIndex index, bool primary_is_complete);
  // Applies the entries up to the commit index `index`, as far as they are synced here.
  void Commit(LogIndex index, std::optional<uint64_t> own_term = {});
  void Fail(const absl::Status& status);
  void Poll();

  // These two read the files back for a backup that is catching up. The result is empty if the
  // data is gone or damaged, and the caller must then start over.
  void ReadLog(LogIndex from, size_t max_bytes, std::function<void(std::vector<SharedBytes>)> done);
  // A null `reader` starts at the beginning of the newest snapshot.
  void ReadSnapshot(std::shared_ptr<SnapshotReader> reader, size_t max_bytes,
                    std::function<void(SnapshotRun)> done);
  // Gets a recent snapshot written at full speed, unless little log follows the last one.
  void RefreshSnapshot();
  bool snapshot_underway() const {
    return ready() && snapshot_underway_ && lent_weights_.expired();
  }
  // The log on disk holds every entry after this one, and perhaps some before it.
  LogIndex dropped_through() const { return dropped_through_; }
  // Keeps the entries after `index` on the disk, even once a snapshot covers them.
  void Pin(std::optional<LogIndex> index) { pin_ = index; }
  // The amount of log, or of old rows kept for a snapshot, that counts as small for this shard.
  uint64_t SlackBytes() const;
  // How much log a joiner may be given to replay, on top of a snapshot.
  uint64_t BacklogBytes() const;
  // About how many bytes the log holds after `index`.
  uint64_t LogBytesAfter(LogIndex index) const;

  bool writing_log() const { return ready() && writing_through_; }
  // How long the disk has had work to do, and has finished none of it. While a replica loads, each
  // record counts, and so does any progress in making its weights.
  Duration DiskWait() const;
  // No single piece of that work writes more.
  uint64_t LargestWriteBytes() const;
  // When making or exporting weights last showed progress, for any shard of this server.
  Time advanced() const { return advanced_; }

  // The first piece discards all that this replica holds. After the last, it loads the snapshot.
  void ReceiveSnapshot(const pb::SnapshotPiece& piece, std::function<void()> written);
  void AbandonReceiving();

  // While the result lives, another thread may read the weights. No step may be applied.
  std::shared_ptr<const Weights> LendWeights();

 private:
  // `done` runs only if the work succeeded, and Discard has not been called meanwhile.
  void OnDisk(std::function<absl::Status()> work, std::function<void()> done = {});
  void OnDiskToRead(std::function<absl::Status()> work, std::function<void(bool)> done);
  void Load(BadBlocks bad_blocks = BadBlocks::kFail);
  void NoteUnreadable(const absl::Status& status);
  void Discard();
  void StartWrites();
  void WriteLog();
  bool SnapshotIsDue() const;
  bool SnapshotIsBehind() const;
  bool FilesNeedMending() const {
    return damaged_through_ && state_->applied() >= *damaged_through_;
  }
  uint64_t LogBytesMatchedBySnapshot() const;
  bool SnapshotPieceIsDue() const;
  void ContinueSnapshot();
  void FinishSnapshot(LogIndex index);

  ServerContext& context_;
  const ShardId shard_;
  const double snapshot_stagger_;  // Keeps the servers from all snapshotting at once.

  // Only the lane touches these.
  LogFiles log_files_;
  SnapshotFile snapshot_file_;
  absl::Status disk_status_;

  LoadProgress load_progress_;   // Written by the lane.
  uint64_t records_loaded_ = 0;  // At the last Poll.
  Time storage_progress_;        // Likewise.
  Time advanced_;

  std::optional<ReplicaState> state_;
  std::shared_ptr<Weights> discarded_weights_;  // Freed by the next load.
  uint64_t generation_ = 0;                     // Counts the calls of Discard.
  bool failed_ = false;
  bool needs_other_release_ = false;
  bool receiving_ = false;
  bool unreadable_ = false;
  std::optional<Time> load_again_at_;
  std::string error_;

  LogIndex synced_ = 0;
  LogIndex lost_through_ = 0;
  std::optional<LogIndex> writing_through_;
  Time log_written_at_;
  size_t disk_jobs_ = 0;  // Queued or running.
  std::optional<Time> waiting_for_disk_since_;
  uint64_t mean_entry_bytes_ = 0;  // Of the latest entries.
  LogIndex dropped_through_ = 0;
  std::optional<LogIndex> pin_;

  std::optional<LogIndex> snapshot_underway_;  // The last entry that it covers.
  bool snapshot_writing_ = false;
  bool snapshot_hurried_ = false;
  uint64_t snapshot_pieces_ = 0;
  Time snapshot_piece_at_;
  // Reading back has failed. The files are whole again once a snapshot covers this entry.
  std::optional<LogIndex> damaged_through_;
  bool files_damaged_ = false;  // No snapshot has been finished since.
  std::weak_ptr<const Weights> lent_weights_;
};

}  // namespace nightjar
