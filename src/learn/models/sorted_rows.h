// One part's rows of an embedding table, in the order and the form that its file has.
#pragma once

#include "core/protocol/shard_map.h"
#include "core/table/weights.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {

// Positions are spread evenly, so a key's position nearly tells its place. A list of where each
// short stretch of positions starts is all the index there is: one or two bytes for each row.
// Use: Add, Seal, and then read from any number of threads.
class SortedRows {
 public:
  // The places at which a key may be.
  struct Stretch {
    uint32_t begin;
    uint32_t end;
  };

  explicit SortedRows(size_t row_bytes) : row_bytes_(row_bytes) {}

  // Positions must ascend, also from one call to the next.
  void Add(const RowBatch& rows);
  void Seal();

  std::span<const Key> keys() const { return {keys_.data<Key>(), size_}; }

  // A search has three steps. Each asks for the memory that the next one reads.
  const uint32_t* Locate(Key key) const {
    const uint64_t stretch = std::min((PositionOf(key) - first_) >> shift_, stretches_);
    const uint32_t* start = starts_.data<uint32_t>() + stretch;
    PrefetchFar(start);
    return start;
  }
  Stretch Narrow(const uint32_t* start) const {
    PrefetchFar(keys_.data<Key>() + start[0]);
    PrefetchFar(keys_.data<Key>() + start[0] + kComparedAtOnce - 1);
    return {start[0], start[1]};
  }
  // Gives `absent` if the key has no row.
  const char* Find(Key key, Stretch stretch, const char* absent) const {
    const Key* const keys = keys_.data<Key>();
    size_t place = size_;
    for (size_t first = stretch.begin;; first += kComparedAtOnce) {
      // From the last, since the padding would match key 0.
      for (size_t i = kComparedAtOnce; i-- > 0;) place = keys[first + i] == key ? first + i : place;
      if (first + kComparedAtOnce >= stretch.end || place < size_) break;
    }
    const char* row = place < size_ ? values_.data() + place * row_bytes_ : absent;
    PrefetchFar(row);
    PrefetchFar(row + row_bytes_ - 1);
    return row;
  }

 private:
  // Few stretches are longer, so a search seldom meets a branch that it cannot predict.
  static constexpr size_t kComparedAtOnce = 8;

  size_t row_bytes_;
  size_t size_ = 0;
  uint64_t first_ = 0;  // The lowest position.
  int shift_ = 0;       // A stretch has 2 to this power of positions.
  uint64_t stretches_ = 0;
  ZeroedMemory keys_;  // Padded with kComparedAtOnce zeros.
  ZeroedMemory values_;
  ZeroedMemory starts_;  // An empty stretch follows the last, for keys outside the part's range.
};

}  // namespace nightjar
