// The loops that every feature of a OneHotColumn passes through, in the processor's widest vectors.
#pragma once

#include <span>
#include <vector>

#include "nightjar/rows.h"

namespace nightjar {

// A table in which the first key to ask for a slot keeps it, and is hot. Any other key is cold.
template <typename StoredKey>
struct HotKeys {
  static constexpr size_t kSlots = 2048;        // At most.
  static constexpr size_t kMostFeatures = 512;  // In one call of Code.

  // `size` is a power of two.
  explicit HotKeys(size_t size) : keys(size), slots(size + 1) {}

  // Gives each feature's key a code: its slot, or kSlots plus its position in `cold`, to which it
  // is appended. Takes and returns the size of `cold`, which must have room for all features.
  // `matrix_rows` is as for KeyOfFeature, whose keys must fit StoredKey.
  size_t Code(std::span<const Feature> features, uint64_t matrix_rows, uint16_t* codes,
              StoredKey* cold, size_t cold_count);

  std::span<const uint16_t> taken() const { return {slots.data(), count}; }

  void Clear() {
    for (const uint16_t slot : taken()) keys[slot] = 0;
    count = 0;
  }

  std::vector<StoredKey> keys;  // No key is 0, the free slot.
  std::vector<uint16_t> slots;  // The first `count` are taken.
  size_t count = 0;
};

}  // namespace nightjar
