// Hashed weights that stay packed as their files have them: only those that are not zero, in the
// order of their rows.
#pragma once

#include <array>
#include <bit>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "core/table/zeroed_memory.h"
#include "nightjar/types.h"

namespace nightjar {

// One shard's. The index has two bits for each row: a bit that says whether it is stored, and a
// share of a pointer.
class RankedWeights {
 public:
  static constexpr size_t kGroupRows = 64;
  struct Group {
    uint64_t stored;      // A bit for each row.
    const float* values;  // Of those rows.

    bool Has(Key row) const { return (stored >> row % kGroupRows & 1) != 0; }
    int RankOf(Key row) const { return std::popcount(stored & ~(UINT64_MAX << row % kGroupRows)); }
  };

  explicit RankedWeights(uint64_t rows) : groups_((rows / kGroupRows + 1) * sizeof(Group)) {}
  bool has_memory() const { return groups_.data() != nullptr; }
  const Group* groups() const { return groups_.data<Group>(); }

  // Keeps `values`, of which `copy` has the same. False unless the rows ascend, also from one call
  // to the next.
  bool AddInPlace(std::span<const Key> rows, const float* values, std::span<const float> copy);

  // In place of that, for rows in any order: Mark all, Allocate, and then Set them.
  void Mark(std::span<const Key> rows);
  bool Allocate();
  // Without `values`, sets zeros. False if a row was not marked.
  bool Set(std::span<const Key> rows, std::span<const float> values);

 private:
  ZeroedMemory groups_;
  ZeroedMemory own_values_;
  Key next_row_ = 0;
  std::deque<std::array<float, kGroupRows>> seams_;  // The groups that lie in two blocks.
};

// A whole matrix of them. Any number of threads may share one.
class RankedMatrix {
 public:
  struct Shard {
    std::shared_ptr<const RankedWeights> base;
    std::shared_ptr<const RankedWeights> changes;  // Those of all deltas, if there are any.
  };

  RankedMatrix() = default;
  explicit RankedMatrix(std::vector<Shard> shards);

  void Prefetch(Key key) const {
    const Key row = RowOf(key);
    const Groups& groups = groups_[key - row * groups_.size()];
    PrefetchFar(groups.base + row / RankedWeights::kGroupRows);
    if (has_changes_) PrefetchFar(groups.changes + row / RankedWeights::kGroupRows);
  }
  // Also asks for the weights' memory.
  void Find(std::span<const Key> keys, const float* absent, const float** found) const;

 private:
  struct Groups {
    const RankedWeights::Group* base;
    const RankedWeights::Group* changes;  // The same if there are none.
  };

  // key / shards, which is exact for any matrix whose index fits in memory.
  Key RowOf(Key key) const { return static_cast<Key>(__uint128_t{key + 1} * inverse_ >> 64); }

  std::vector<Shard> shards_;
  std::vector<Groups> groups_;
  uint64_t inverse_ = 0;
  bool has_changes_ = false;
};

}  // namespace nightjar
