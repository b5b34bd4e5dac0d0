// Which shard holds a key, and which servers hold a shard.
#pragma once

#include <vector>

#include "base/ids.h"
#include "base/numbers.h"
#include "core/protocol/shape.pb.h"
#include "nightjar/types.h"

namespace nightjar {

inline bool IsSparse(const pb::MatrixSpec& matrix) { return matrix.rows() == 0; }
inline bool IsEmbedding(const pb::MatrixSpec& matrix) {
  return matrix.rule() == pb::MatrixSpec::ROWWISE_ADAGRAD;
}

// An embedding table counts ids by a part of their hash. Only these low bits choose the shard, so
// that a count can follow its id to any other number of shards.
constexpr int kSlotBits = 14;
constexpr uint64_t kSlotMask = (uint64_t{1} << kSlotBits) - 1;

constexpr uint32_t SlotOf(Key key) { return Mix64(key) & kSlotMask; }

// A shard holds a range of slots, and model files list rows by slot. So a shard of any later job
// finds its rows side by side: see journal/embedding-files.md.
constexpr uint32_t ShardOfSlot(uint32_t slot, uint32_t shards) {
  return static_cast<uint32_t>(uint64_t{slot} * shards >> kSlotBits);
}

// The order of an embedding table's exported rows, a bijection. The highest bits are the slot. The
// rest are stirred, since keys that came in the order of a hash table would pile up as it grows.
constexpr uint64_t PositionOf(Key key) {
  const uint64_t hash = Mix64(key);
  return hash << (64 - kSlotBits) | (hash & ~kSlotMask) * 0x9e3779b97f4a7c15 >> kSlotBits;
}

// Whether neighbouring rows are dealt together, so that a key's shard is not key % shards.
inline bool HasBands(const pb::MatrixSpec& matrix) {
  return matrix.band_bits() > 0 || matrix.first_shard() > 0;
}

// A job has `job.servers()` shards, and server s is the first to lead shard s. Its backups are on
// the servers after s in its ring, so that a few processes hold everything. The servers form as
// many rings as they can, so that few sets of machines hold all of a shard: see
// journal/copysets.md. With machines to spare the replicas are spread instead: each has a server of
// its own, which is placed, replaced and moved by itself. See journal/spread-replicas.md. Cheap to
// make and to copy.
class ShardMap {
 public:
  // Takes a JobShape, or the whole description that it comes from.
  template <typename Job>
  requires requires(Job job) { job.replicas(); }
  explicit ShardMap(const Job& job)
      : shards_(job.servers()),
        replicas_(job.replicas()),
        spread_(job.spread_replicas()),
        small_rings_(job.small_rings()) {}

  uint32_t shards() const { return shards_; }
  // Of server processes.
  uint32_t servers() const { return spread_ ? shards_ * replicas_ : shards_; }
  uint32_t replicas_per_server() const { return spread_ ? 1 : replicas_; }
  bool spread() const { return spread_; }

  // A dense matrix deals its keys to the shards in turn; a sparse one hashes them first.
  ShardId ShardOf(const pb::MatrixSpec& matrix, Key key) const {
    if (IsEmbedding(matrix)) return ShardOfSlot(SlotOf(key), shards());
    if (HasBands(matrix)) return ((key >> matrix.band_bits()) + matrix.first_shard()) % shards();
    return static_cast<uint32_t>((IsSparse(matrix) ? Mix64(key) : key) % shards());
  }
  // What a shard calls a key: its row number there if the matrix is dense, else the key itself.
  Key LocalKey(const pb::MatrixSpec& matrix, Key key) const {
    return IsSparse(matrix) ? key : InBand(matrix, (key >> matrix.band_bits()) / shards(), key);
  }
  Key GlobalKey(const pb::MatrixSpec& matrix, ShardId shard, Key local) const {
    if (!HasBands(matrix)) return IsSparse(matrix) ? local : local * shards() + shard;
    return InBand(matrix, (local >> matrix.band_bits()) * shards() + TurnOf(matrix, shard), local);
  }
  // How many of a dense matrix's keys below `end` the shard holds, if it has no bands.
  uint64_t KeysBelow(Key end, ShardId shard) const {
    return (end + shards() - 1 - shard) / shards();
  }
  uint64_t RowsIn(const pb::MatrixSpec& matrix, ShardId shard) const {
    const uint64_t whole = matrix.rows() >> matrix.band_bits();
    const uint32_t turn = TurnOf(matrix, shard);
    return InBand(matrix, KeysBelow(whole, turn), whole % shards() == turn ? matrix.rows() : 0);
  }
  uint64_t MostRowsInAShard(const pb::MatrixSpec& matrix) const {
    return RowsIn(matrix, matrix.first_shard() % shards());
  }

  ServerId PreferredPrimary(ShardId shard) const { return shard.value(); }
  // The preferred primary comes first.
  std::vector<ServerId> ServersOf(ShardId shard) const;
  // The shard that it should lead comes first.
  std::vector<ShardId> ShardsOf(ServerId server) const;
  // Peers are different servers that share a shard.
  bool ArePeers(ServerId a, ServerId b) const;
  std::vector<ServerId> PeersOf(ServerId server) const;
  // Whether two peers on one machine can help a shard that is short of machines. With two replicas,
  // their common shard would be left with one, and servers of the same shards gain nothing.
  bool PeersMayShare(ServerId server) const {
    return replicas_per_server() > 2 && replicas_per_server() < RingOf(server).size;
  }

 private:
  // The first band that the shard is dealt.
  uint32_t TurnOf(const pb::MatrixSpec& matrix, ShardId shard) const {
    return (shard + shards_ - matrix.first_shard() % shards_) % shards_;
  }
  // The row of `band` at the place that `row` has in its own band.
  static Key InBand(const pb::MatrixSpec& matrix, Key band, Key row) {
    return band << matrix.band_bits() | (row & ((Key{1} << matrix.band_bits()) - 1));
  }

  // Servers with consecutive numbers, which hold the shards of the same numbers and no others.
  struct Ring {
    uint32_t first;
    uint32_t size;

    uint32_t After(uint32_t member, uint32_t places) const {
      return first + (member - first + places) % size;
    }
  };
  Ring RingOf(uint32_t member) const;

  uint32_t shards_;
  uint32_t replicas_;
  bool spread_;
  bool small_rings_;
};

}  // namespace nightjar
