// Which shard holds a key, and which servers hold a shard.
#pragma once

#include "base/numbers.h"
#include "nightjar/types.h"
#include "protocol/job.pb.h"

namespace nightjar {

using ShardId = uint32_t;
using ServerId = uint32_t;

inline bool IsSparse(const pb::MatrixSpec& matrix) { return matrix.rows() == 0; }

// A dense matrix deals its keys in turn: shard key % shards holds it as row key / shards.
inline uint64_t RowsInShard(const pb::MatrixSpec& matrix, ShardId shard, uint32_t shards) {
  return (matrix.rows() + shards - 1 - shard) / shards;
}

inline ShardId ShardOfKey(const pb::MatrixSpec& matrix, Key key, uint32_t shards) {
  return static_cast<ShardId>((IsSparse(matrix) ? Mix64(key) : key) % shards);
}

// Copy 0 is the shard's preferred primary.
inline ServerId ServerOfCopy(const pb::JobSpec& job, ShardId shard, uint32_t copy) {
  return (shard + copy) % job.servers();
}

}  // namespace nightjar
