// How a replica shares out its disk and its spare memory. All amounts are bytes.
//
// A large shard's disk is fullest just as a new snapshot is finished. It then holds the Backlog,
// and 2.5 snapshots: the old, the new, 1/3 for the log written meanwhile, 1/16 for LogLead, and a
// little to spare. Together that is at most three times the shard's memory.
#pragma once

#include <algorithm>

#include "core/protocol/shape.pb.h"

namespace nightjar {

class StorageBudget {
 public:
  // The slowest server sets the job's pace, so a checkpoint is written gradually: this many bytes
  // of it for each byte of new log.
  static constexpr uint64_t kPace = 3;

  StorageBudget(const pb::JobShape& job, uint64_t snapshot_bytes, uint64_t memory_bytes)
      : least_(LeastBacklog(job)),
        snapshot_(snapshot_bytes),
        memory_(std::max(memory_bytes, snapshot_bytes)) {}

  static uint64_t LeastBacklog(const pb::JobShape& job) {
    return job.snapshot_log_bytes() > 0 ? job.snapshot_log_bytes() : uint64_t{256} << 20;
  }

  // The deltas and log that may follow a snapshot before the next checkpoint is due. It may
  // come up to an eighth sooner. A small shard's disk matters less than the work of writing it
  // often.
  uint64_t Backlog() const {
    const uint64_t room = 3 * memory_ - snapshot_ * 5 / 2 - std::min(snapshot_ / 4, kUncountedLog);
    return std::max(SmallBacklog(), std::clamp(room, snapshot_ / 2, snapshot_ * 7 / 4));
  }
  // The same, while another of the server's replicas is taking a checkpoint.
  uint64_t OverdueBacklog() const { return std::max(SmallBacklog() * 3 / 2, Backlog()); }
  // The deltas and log that are kept for a missing replica. If it returns and needs them all, the
  // disk must still have room for the JoinerAllowance.
  uint64_t History() const { return Backlog(); }
  // With more deltas than this, so little log would fit after them that a snapshot costs less.
  uint64_t Deltas() const { return std::min(Backlog(), snapshot_) / 2; }
  // How far the log may outrun the checkpoint under way.
  uint64_t LogLead() const { return std::max(snapshot_ / 16, least_ / 4); }
  // Synced log that a backup may put off applying. It comes out of the little that is spare.
  uint64_t UnappliedLog() const { return LogLead() / 2; }
  // The old rows that memory may hold for that checkpoint.
  uint64_t OldRows() const { return std::max(memory_ / 6, least_ / 4); }
  // Log that any replica replays quickly, unless its link is slow.
  uint64_t ShortLog() const { return least_ / 128; }
  // How much the log may grow before training yields to a joiner, unless it is still short.
  uint64_t JoinerAllowance() const { return snapshot_ / 4; }

 private:
  // The budget counts applied entries, but the log is written in batches and dropped in segments.
  // A joiner's batches are of 16 MiB, and a few lie beyond the two ends of what is counted.
  static constexpr uint64_t kUncountedLog = uint64_t{64} << 20;

  uint64_t SmallBacklog() const {
    return std::clamp(snapshot_ * 7 / 4, least_ * 8 / 7, 4 * least_);
  }

  uint64_t least_;
  uint64_t snapshot_;
  uint64_t memory_;  // A snapshot has no index, so this may be larger.
};

}  // namespace nightjar
