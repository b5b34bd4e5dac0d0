// The keys that some data reads from a model, so that loading can pass over the other rows.
#pragma once

#include <atomic>
#include <vector>

#include "core/table/row_block.h"
#include "learn/models/batch.h"

namespace nightjar {

// One bit for each row of a dense matrix, in the order of the parts. Keys of a sparse or a huge
// matrix share bits, which only keeps more rows than were asked for. Thread-safe.
class KeyFilter {
 public:
  explicit KeyFilter(const pb::JobSpec& job);

  void Add(const KeyedValues& part);
  // About how many different keys were added.
  uint64_t size() const;

  // The wanted ones of a part's rows. The result points into `keys` and `values`.
  RowBatch Select(const RowBatch& rows, ShardId shard, std::vector<Key>& keys, Bytes& values) const;

 private:
  struct BitMap {
    uint64_t shard_rows = 0;  // 0 if sparse.
    uint64_t last_bit = 0;

    // `stored` is what a part holds: a sparse matrix's key, or a dense one's row in the shard.
    uint64_t Of(Key stored, ShardId shard) const;
  };
  struct Matrix {
    BitMap bits;
    std::vector<std::atomic<uint64_t>> words;
  };

  uint64_t BitOfKey(MatrixId matrix, Key key) const;
  void Set(MatrixId matrix, uint64_t bit);

  pb::JobSpec job_;
  std::vector<Matrix> matrices_;
};

}  // namespace nightjar
