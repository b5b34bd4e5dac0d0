// Builds a replica's state from checkpoints: from its own files, or as a primary sends them.
#pragma once

#include <atomic>

#include "core/replica/replica_state.h"
#include "core/replica/server.h"
#include "core/storage/log_files.h"

namespace nightjar {

class CheckpointLoader {
 public:
  // `state` is that of the checkpoints so far, with nothing applied or logged since.
  CheckpointLoader(const ServerSetup& setup, ShardId shard, std::optional<ReplicaState> state = {})
      : setup_(setup), shard_(shard), state_(std::move(state)) {}

  // Takes the next intact record. After a failure the state is of no use.
  absl::Status Take(ByteView record);
  bool inside_checkpoint() const { return bytes_ > 0; }
  const CheckpointName& name() const { return name_; }  // Of the latest checkpoint.
  std::optional<ReplicaState>& state() { return state_; }

 private:
  absl::Status TakeHead(ByteView payload);

  const ServerSetup& setup_;
  const ShardId shard_;
  std::optional<ReplicaState> state_;
  CheckpointName name_;
  uint64_t bytes_ = 0;  // Taken of the unfinished checkpoint.
};

// Stores and restores a primary's checkpoints as their bytes arrive. Every call blocks.
class CheckpointReceiver {
 public:
  CheckpointReceiver(CheckpointLoader loader, CheckpointFiles& files)
      : loader_(std::move(loader)), files_(files) {}

  absl::Status Take(ByteView piece);
  // After the last piece. Removes the log that the checkpoints have replaced.
  absl::StatusOr<ReplicaState> Finish(LogFiles& log);

 private:
  CheckpointLoader loader_;
  CheckpointFiles& files_;
  Bytes partial_;  // The start of a record.
};

struct RecoveredState {
  absl::StatusOr<ReplicaState> state;  // An error if it needs the initial weights, and lacks them.
  std::string damage;                  // What had to be discarded, if anything.
  LogIndex lost_through = 0;           // As in LogFiles.
};

// Counts the records loaded, so that another thread can tell a long load from one that hangs.
using LoadProgress = std::atomic<uint64_t>;

// Rebuilds a replica from its files. Damage just shortens its log. That is safe, because a
// restarted replica is never trusted until its log has been compared with the others.
absl::StatusOr<RecoveredState> RecoverState(const ServerSetup& setup, ShardId shard,
                                            CheckpointFiles& checkpoints, LogFiles& log,
                                            LoadProgress& progress,
                                            BadBlocks bad_blocks = BadBlocks::kFail);

}  // namespace nightjar
