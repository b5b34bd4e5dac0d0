// The parts of a save point that resizes a job. Each is still one file, made from one shard's
// snapshot, but its maker deals the rows to the shards of the resized job. So a new replica reads
// only its own rows, whatever the two numbers of shards are. See journal/resize.md.
//
//   part   = extent* header index footer
//   extent = record+      chunks for one new shard, the ledger's lines, or its sums and kept bytes
//   header = record       as in any part
//   index  = record(Extent*)
//   footer = record(u64)  where the header is
//
// All parts hold the same steps, so every new shard takes the lines of part 0's ledger.
#pragma once

#include <atomic>

#include "core/replica/replica_state.h"
#include "core/replica/server.h"

namespace nightjar {

// Takes the whole records of an ordinary part, and writes a dealt one to `file`. `setup` must
// outlive the result.
std::unique_ptr<AppendFile> DealPart(const ServerSetup& setup, const pb::SavePoint& save_point,
                                     ShardId shard, std::unique_ptr<AppendFile> file);

// Reads all of the part, and gives DataLoss unless it is whole and sound. It blocks on storage.
absl::Status CheckDealtPart(const StoredPart& part, const pb::SavePoint& save_point, ShardId shard,
                            std::atomic<uint64_t>& bytes_read);

// A new shard's ledger and weights, from all parts of JobShape.base. It blocks on storage.
absl::StatusOr<ReplicaState> GatherDealtParts(const ServerSetup& setup, ShardId shard);

}  // namespace nightjar
