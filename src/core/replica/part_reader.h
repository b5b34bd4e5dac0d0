// Reads a part of a resize's save point back from storage: see core/master/safety/cuts.h. The
// master asks a replica on another machine than the part's maker, so the bytes come from no cache.
#pragma once

#include <atomic>
#include <stop_token>

#include "core/replica/context.h"
#include "core/replica/storage_lane.h"

namespace nightjar {

class PartReader {
 public:
  PartReader(ServerContext& context, ShardId shard) : context_(context), shard_(shard) {}
  PartReader(const PartReader&) = delete;
  PartReader& operator=(const PartReader&) = delete;

  // Does nothing if it has been told of that save point, or a later one.
  void Read(const pb::SavePoint& save_point);
  // Ends the reading of that save point, or an earlier one.
  void Stop(uint32_t number);
  void Report(pb::ReplicaReport& replica) const;

 private:
  // What the lane uses.
  struct Reading {
    std::stop_source stop;
    std::atomic<uint64_t> bytes = 0;
    absl::Status status;
  };

  ServerContext& context_;
  const ShardId shard_;
  StorageLane lane_{StorageLane::kReadBack, shard_};
  std::shared_ptr<Reading> reading_;
  pb::UploadReport report_;
};

}  // namespace nightjar
