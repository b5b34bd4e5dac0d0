// Which shard holds a key, and which servers hold a shard.
#pragma once

#include <vector>

#include "base/ids.h"
#include "base/numbers.h"
#include "nightjar/types.h"
#include "protocol/job.pb.h"

namespace nightjar {

inline bool IsSparse(const pb::MatrixSpec& matrix) { return matrix.rows() == 0; }

// A job has one shard for each server. The servers form a ring: shard s has its replicas on server
// s and the servers after it. Cheap to make and to copy.
class ShardMap {
 public:
  explicit ShardMap(const pb::JobSpec& job) : servers_(job.servers()), replicas_(job.replicas()) {}

  uint32_t shards() const { return servers_; }

  // A dense matrix deals its keys to the shards in turn; a sparse one hashes them first.
  ShardId ShardOf(const pb::MatrixSpec& matrix, Key key) const {
    return static_cast<uint32_t>((IsSparse(matrix) ? Mix64(key) : key) % shards());
  }
  // What a shard calls a key: its row number there if the matrix is dense, else the key itself.
  Key LocalKey(const pb::MatrixSpec& matrix, Key key) const {
    return IsSparse(matrix) ? key : key / shards();
  }
  Key GlobalKey(const pb::MatrixSpec& matrix, ShardId shard, Key local) const {
    return IsSparse(matrix) ? local : local * shards() + shard;
  }
  // How many of a dense matrix's keys below `end` the shard holds.
  uint64_t KeysBelow(Key end, ShardId shard) const {
    return (end + shards() - 1 - shard) / shards();
  }
  uint64_t RowsIn(const pb::MatrixSpec& matrix, ShardId shard) const {
    return KeysBelow(matrix.rows(), shard);
  }

  ServerId PreferredPrimary(ShardId shard) const { return shard.value(); }
  // The preferred primary comes first.
  std::vector<ServerId> ServersOf(ShardId shard) const;
  // The shard that it should lead comes first.
  std::vector<ShardId> ShardsOf(ServerId server) const;
  // Peers are different servers that share a shard.
  bool ArePeers(ServerId a, ServerId b) const;
  std::vector<ServerId> PeersOf(ServerId server) const;

 private:
  uint32_t servers_;
  uint32_t replicas_;
};

}  // namespace nightjar
