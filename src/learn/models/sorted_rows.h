// Finds one part's rows of an embedding table in its blocks, wherever those lie.
#pragma once

#include <optional>
#include <vector>

#include "core/protocol/shard_map.h"
#include "core/table/weights.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {

// PositionOf for many keys.
void FindPositions(const Key* keys, size_t count, uint64_t* positions);

// Positions are spread evenly, so a key's position nearly tells its place. A list of where each
// short stretch of positions starts is all the index there is: one or two bytes for each row.
// Use: SetBlock for every block, and then read from any number of threads.
class SortedRows {
 public:
  // The places at which a key may be. A place is a block's number, and then a row's in it.
  struct Stretch {
    uint32_t begin;
    uint32_t end;
  };
  // What is known of a block before it is read.
  struct Outline {
    uint64_t lowest;  // These two are positions.
    uint64_t highest;
    size_t most_rows;
  };

  // Nothing unless the blocks ascend. `rows` is a guess, which affects only the speed.
  static std::optional<SortedRows> Create(std::vector<Outline> outlines, size_t row_bytes,
                                          uint64_t rows);

  // Keeps `keys` and `values`, and reads only `copy`, which has the same keys. False unless they
  // ascend and suit the outline. Several threads may set different blocks.
  bool SetBlock(size_t number, std::span<const Key> copy, const Key* keys, const char* values);

  uint64_t size() const;
  void ForEachKey(auto visit) const {
    for (const Block& block : blocks_) {
      for (const Key key : std::span(block.keys, block.rows)) visit(key);
    }
  }

  // A search has three steps. Each asks for the memory that the next one reads.
  [[gnu::always_inline]] const uint32_t* Locate(uint64_t position) const {
    const uint64_t stretch = (position - first_) >> shift_;
    const uint32_t* start = starts_ + (stretch < stretches_ ? stretch : stretches_);
    __builtin_prefetch(start, 0, 2);
    return start;
  }
  [[gnu::always_inline]] Stretch Narrow(const uint32_t* start) const {
    const Key* const keys = blocks_[start[0] >> row_bits_].keys + RowAt(start[0]);
    PrefetchFar(keys);
    PrefetchFar(keys + kComparedAtOnce - 1);
    return {start[0], start[1]};
  }
  // Gives `absent` if the key has no row.
  [[gnu::always_inline]] const char* Find(Key key, Stretch stretch, const char* absent) const {
    const Block& block = blocks_[stretch.begin >> row_bits_];
    const size_t first = RowAt(stretch.begin);
    if (first + kComparedAtOnce > block.rows || stretch.end - stretch.begin > kComparedAtOnce) {
      return FindSlowly(key, stretch, absent);
    }
    const Key* const keys = block.keys + first;
    size_t from_end = 0;  // At most one key is equal.
#pragma GCC unroll 1      // Unrolled, it would not be vectorized.
    for (size_t i = 0; i < kComparedAtOnce; ++i)
      from_end |= keys[i] == key ? kComparedAtOnce - i : 0;
    const char* const choices[] = {
        absent, block.values + (first + kComparedAtOnce - from_end) * row_bytes_};
    const char* const row = choices[size_t{from_end != 0}];
    PrefetchFar(row);
    PrefetchFar(row + row_bytes_ - 1);
    return row;
  }

 private:
  // Few stretches are longer, so a search seldom meets a branch that it cannot predict.
  static constexpr size_t kComparedAtOnce = 8;
  static constexpr Key kNoKeys[kComparedAtOnce] = {};

  struct Block {
    const Key* keys = kNoKeys;
    const char* values = nullptr;
    size_t rows = 0;
  };

  SortedRows() = default;
  uint32_t RowAt(uint32_t place) const { return place & ((1U << row_bits_) - 1); }
  const char* FindSlowly(Key key, Stretch stretch, const char* absent) const;

  size_t row_bytes_ = 0;
  uint64_t first_ = 0;  // The lowest position.
  int shift_ = 0;       // A stretch has 2 to this power of positions.
  int row_bits_ = 0;    // Those of a place.
  uint64_t stretches_ = 0;
  uint32_t* starts_ = nullptr;  // An empty stretch follows the last, for keys outside the range.
  std::vector<Block> blocks_;   // An empty one follows the last.
  std::vector<Outline> outlines_;
  ZeroedMemory memory_;  // Of `starts_`.
};

}  // namespace nightjar
