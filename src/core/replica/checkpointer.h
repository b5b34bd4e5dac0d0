// Decides when a replica takes a checkpoint, and writes it piece by piece while steps go on.
//
// A checkpoint is a snapshot, which has every row, or a delta, which has the rows that changed
// within a range of log entries. A delta can be applied to the state at any entry of its range, so
// the replicas of a shard need not take their checkpoints at the same entries.
#pragma once

#include "core/replica/disk_lanes.h"
#include "core/replica/replica_state.h"
#include "core/replica/storage_budget.h"

namespace nightjar {

class Checkpointer {
 public:
  static constexpr size_t kPieceBytes = size_t{2} << 20;

  // Before this object or `state` goes, `lanes` must forget its results, and the weights release
  // their thread. `on_snapshot` is told the last entry of each finished snapshot.
  Checkpointer(ServerContext& context, DiskLanes& lanes, CheckpointFiles& files,
               ReplicaState& state, std::function<void(LogIndex)> on_snapshot);

  // Do not call this while the weights are lent to another thread.
  void Poll();

  // Writes the checkpoint that is under way, if any, at full speed. So does each Demand below.
  void Hurry() { hurried_ = underway(); }
  // Asks for a checkpoint of every applied entry: a delta or a snapshot, whichever costs less.
  void Demand();
  void DemandSnapshot();
  // Asks for a delta of all that changed after entry `from`. If those changes are no longer known,
  // or the disk has no room for them, a snapshot is written instead.
  void DemandDelta(LogIndex from);
  // The weights have one frozen view, so a snapshot that cannot wait discards the checkpoint under
  // way. That is allowed only if nobody waits for that one, and its files are not about to change.
  bool MayInterrupt() const { return !IsAwaited() && !finishing(); }
  bool IsAwaited() const { return underway_ && (hurried_ || underway_->wanted_bytes > 0); }
  // Writes the rest of the checkpoint under way at full speed, even if a slow joiner follows it.
  void WriteRest() {
    if (underway_) underway_->wanted_bytes = UINT64_MAX;
  }
  // Begins a snapshot of what is applied, at full speed. `on_finished` runs once it has its name.
  void BeginSnapshotNow(std::function<void()> on_finished);
  uint64_t snapshots_begun() const { return snapshots_begun_; }

  // A joiner can be sent a snapshot while that is still being written. If such a draft is under
  // way, this is the last entry that it covers.
  std::optional<LogIndex> draft() const;
  // Returns how many bytes of the draft through `index` are on the disk, and writes at full speed
  // until there are `wanted`.
  uint64_t Supply(LogIndex index, uint64_t wanted);

  bool snapshot_demanded() const { return snapshot_demanded_; }
  bool underway() const { return underway_.has_value(); }
  bool busy() const { return underway() || demanded_; }
  // The files are about to change, and ReplicaState does not say so yet.
  bool finishing() const { return underway_ && underway_->all_queued; }
  // Whether the checkpoint has fallen so far behind that the log should wait. No step is applied
  // meanwhile, and the checkpoint has the disk to itself.
  bool IsBehind() const;
  // Whether the old rows stay within their budget if an entry of this size is applied too.
  bool HasRoomToApply(size_t entry_bytes) const;
  // A write to the log should take no more entries once it has this many bytes.
  uint64_t LargestLogWrite() const;
  void OnLogWrite(uint64_t bytes);
  // Whether the checkpoint has written enough pieces, and at least one, to keep pace with the log's
  // last write.
  bool HasMatchedLog() const { return pieces_written_ >= pieces_to_match_; }

  // About how much Demand would write.
  uint64_t NextBytes() const;
  // About how much DemandDelta would write. Nothing if the changes are not known, or the disk has
  // no room for them.
  std::optional<uint64_t> DeltaBytes(LogIndex from) const;
  StorageBudget budget() const {
    return {context_.job(), state_.weights.SnapshotBytes(), memory_bytes_};
  }

 private:
  static constexpr uint64_t kLogBytesPerPiece = kPieceBytes / StorageBudget::kPace;

  struct Underway {
    CheckpointName name;
    LogIndex index = 0;
    uint64_t late_bytes = 0;  // The log beyond the budget when it began, as after a restart.
    uint64_t pieces = 0;
    uint64_t unwritten_pieces = 0;
    uint64_t bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t wanted_bytes = 0;
    bool all_queued = false;
    Time next_piece_at;
    uint64_t applied_bytes_before = 0;  // What applied_bytes_at_start_ was until it began.
    std::function<void()> on_finished;
    // Pieces are asked for before the last is known. This is set by the work that finds it.
    std::shared_ptr<bool> all_encoded = std::make_shared<bool>();
  };
  struct Piece {
    Bytes head;
    std::vector<Bytes> chunks;
    bool last = false;
  };

  uint64_t NewLogBytes() const { return state_.applied_bytes - applied_bytes_at_start_; }
  uint64_t BacklogBytes() const { return state_.StoredDeltaBytes() + NewLogBytes(); }
  // The log with which the checkpoint under way must keep pace.
  uint64_t PacedLogBytes() const { return underway_->late_bytes + NewLogBytes(); }
  uint64_t OldRowBytes() const;
  bool LogIsAhead() const;
  bool IsDue() const;
  bool DeltaPays() const;
  bool PieceIsDue() const;
  void Begin();
  void EncodePiece(Bytes head = {});
  void WritePiece(std::shared_ptr<Piece> piece);
  void Finish();

  ServerContext& context_;
  DiskLanes& lanes_;
  CheckpointFiles& files_;
  ReplicaState& state_;
  const std::function<void(LogIndex)> on_snapshot_;
  const double stagger_;   // Keeps the servers from all taking checkpoints at once.
  uint64_t memory_bytes_;  // Of the weights, as of a recent generation.

  std::optional<Underway> underway_;
  uint64_t snapshots_begun_ = 0;
  uint64_t interruptions_ = 0;  // The pieces of an interrupted checkpoint may still come back.
  uint64_t applied_bytes_at_start_ = 0;  // Of the latest checkpoint.
  uint64_t pieces_written_ = 0;          // Of all checkpoints.
  uint64_t pieces_to_match_ = 0;         // What that must reach for HasMatchedLog.
  bool hurried_ = false;
  bool demanded_ = false;  // Another is to begin as soon as it can.
  bool snapshot_demanded_ = false;
  std::optional<LogIndex> demanded_from_;
};

}  // namespace nightjar
