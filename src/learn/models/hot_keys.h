// A dictionary of one column's frequent keys, which finds a key's code with one load and no branch.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {

template <typename StoredKey>
struct CountedKey {
  StoredKey key;
  uint32_t count;
};

// Writes the KeyOfFeature of each, which must fit.
void WriteKeys(std::span<const Feature> features, uint64_t matrix_rows, uint32_t* keys);
void WriteKeys(std::span<const Feature> features, uint64_t matrix_rows, Key* keys);

// Where HotKeys::Code writes. Each has room for all the keys, and the lists for kSpare more.
template <typename StoredKey>
struct CodedRows {
  static constexpr size_t kSpare = 3;

  uint32_t first_row;
  void* codes;  // Of HotKeys::code_bytes each.
  StoredKey* cold_keys;
  uint32_t* cold_rows;
};

// A scrambled key is as unique as the key. Its top bits choose a slot, which holds its other bits
// and then the code. Of two keys that want one slot, the rarer stays cold.
template <typename StoredKey>
struct KeySlots {
  static constexpr int kFewestBits = 6;  // So few slots fit in registers.

  // A table should fit the first-level cache.
  static constexpr int kMostBits = sizeof(StoredKey) == 4 ? 13 : 12;

  // Long keys are costly to multiply, so their low half is rotated to the top.
  int rotation() const { return 32 + static_cast<int>(factor >> 1 & 15); }
  StoredKey Scramble(StoredKey key) const {
    return sizeof key == 4 ? key * factor : std::rotl(key, rotation());
  }
  size_t SlotOf(StoredKey key) const { return Scramble(key) >> (8 * sizeof key - bits); }
  StoredKey TagOf(StoredKey key) const { return Scramble(key) << bits; }
  uint32_t CodeOf(StoredKey key) const {
    const StoredKey code = slots[SlotOf(key)] ^ TagOf(key);
    return code < slots.size() ? code : 0;
  }

  int bits = kFewestBits;
  StoredKey factor = 1;  // Odd.
  std::vector<StoredKey> slots = std::vector<StoredKey>(1 << kFewestBits);
};

// Hot keys have the codes from 1 up, the most frequent first. All others are cold, and have code 0.
template <typename StoredKey>
class HotKeys {
 public:
  static constexpr size_t kMostKeys = 512;  // In one call of Code.

  // Starts again from distinct keys in order of falling count, and returns the summed counts of
  // those that became hot.
  size_t Choose(std::span<const CountedKey<StoredKey>> frequent);

  std::span<const StoredKey> keys() const { return keys_; }  // From code 1.
  size_t codes() const { return keys_.size() + 1; }
  size_t code_bytes() const { return codes() <= 256 ? 1 : 2; }

  std::span<const StoredKey> slots() const { return table_.slots; }

  // Writes a code for each key, lists the cold ones, and returns how many those are.
  size_t Code(std::span<const StoredKey> keys, const CodedRows<StoredKey>& out) const;

 private:
  size_t Fill(std::span<const CountedKey<StoredKey>> frequent, StoredKey factor);

  KeySlots<StoredKey> table_;
  std::vector<StoredKey> keys_;
};

}  // namespace nightjar
