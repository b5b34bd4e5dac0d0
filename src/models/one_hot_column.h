// One column of a step: a key for each row, kept as a 16-bit code.
//
// Most rows hold one of a few frequent keys. The first key to ask for a slot of a small table keeps
// it for the step, and is hot: its code is the slot. Any other key is cold. It joins a list, and
// its code is kSlots plus its position among the cold keys of its block of rows. So only the lists
// need a hash table of the step's size, and a pass over the rows indexes a table that fits the
// first-level cache.
#pragma once

#include <span>
#include <vector>

#include "models/hot_keys.h"
#include "models/key_numbering.h"
#include "nightjar/types.h"

namespace nightjar {

template <typename StoredKey>
class OneHotColumn {
 public:
  static constexpr size_t kSlots = HotKeys<StoredKey>::kSlots;
  static constexpr size_t kBlockRows = 1024;
  template <typename Value>
  using ByCode = std::array<Value, kSlots + kBlockRows>;

  // `matrix_rows` is as for KeyOfFeature, whose keys must fit StoredKey. The step has so many
  // `columns`.
  OneHotColumn(uint64_t matrix_rows, size_t expected_rows, size_t columns);

  void Clear();
  void Add(std::span<const Feature> features);
  // Asks for the memory that the next Add of this size will write.
  void Prefetch(size_t rows) const;
  // Ends the adding, and appends the distinct keys to `keys`. Their indices there are their places.
  void AssignPlaces(KeyNumbering<StoredKey>& numbering, std::vector<Key>& keys);

  size_t first_place() const { return first_place_; }
  size_t places() const { return hot_.taken().size() + cold_places_; }
  std::span<const uint16_t> codes() const { return {codes_.data(), rows_}; }

  // Each calls `visit(code, place)`. A hot code holds in every block.
  void ForEachHot(auto visit) const {
    for (size_t place = first_place_; const uint16_t slot : hot_.taken()) visit(slot, place++);
  }
  void ForEachCold(size_t block, auto visit) const {
    const size_t first_cold = first_place_ + hot_.taken().size();
    const size_t begin = block_starts_[block];
    const size_t count = block_starts_[block + 1] - begin;
    const StoredKey* ids = cold_.data() + begin;
#pragma GCC unroll 4
    for (size_t i = 0; i < count; ++i) visit(kSlots + i, first_cold + ids[i]);
  }

 private:
  uint64_t matrix_rows_;
  size_t rows_ = 0;
  std::vector<uint16_t> codes_;
  HotKeys<StoredKey> hot_;
  std::vector<StoredKey> cold_;  // By row. Keys, which AssignPlaces replaces with their ids.
  size_t cold_count_ = 0;
  std::vector<uint32_t> block_starts_;  // In `cold_`.
  size_t first_place_ = 0;
  size_t cold_places_ = 0;
};

}  // namespace nightjar
