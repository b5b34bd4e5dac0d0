// Warm starts on another number of servers. Keys are dealt to shards in turn, so a new shard may
// have rows in every old part, and each replica would read the whole model. Instead each server
// sorts a share of the old parts into one piece for each new shard, in the job's output folder.
// Pieces only save time: a replica that lacks one reads the old part, and gets the same rows.
// Embedding tables need none, since a shard's rows lie side by side in their files.
#pragma once

#include <mutex>

#include "base/time.h"
#include "registry/model_io/part_file.h"

namespace nightjar {

// One for each server, shared by its replicas. Thread-safe.
class Resharder {
 public:
  struct Limits {
    uint64_t least_model_bytes = 64 << 20;  // A smaller model is soon read whole.
    // How long to wait for the other servers' pieces: this, and the time to sort them slowly.
    Duration patience = 10s;
  };

  Resharder(pb::JobSpec job, ServerId server, Limits limits)
      : job_(std::move(job)), server_(server), limits_(limits) {}

  // Visits at least those rows of the old part that `shard` needs, in the part's order. False if
  // there is no piece for that. After an error, the rows that were visited may be wrong.
  absl::StatusOr<bool> ReadPiece(const pb::ModelIndex& old, ShardId old_shard, ShardId shard,
                                 const PlaneVisitor& visit);

 private:
  void DoOwnShare(const pb::ModelIndex& old);
  absl::Status WritePieces(const pb::ModelIndex& old, const pb::ModelPart& part) const;
  std::string PieceUrl(ShardId old_shard, ShardId shard) const;
  std::string ListUrl(ShardId old_shard) const;

  const pb::JobSpec job_;
  const ServerId server_;
  const Limits limits_;
  std::once_flag share_done_;
  std::optional<Time> deadline_;  // Unset if pieces would not pay.
};

}  // namespace nightjar
