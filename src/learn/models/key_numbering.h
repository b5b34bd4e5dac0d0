// Numbers a whole list of keys at once: equal ones get the same id, and the ids count up from 0.
//
// Every key writes its position into its slot, and then reads the position that stayed there. The
// few that find another key's go again, with another hash. Unlike in Distinct, no pass waits for
// its own stores, a slot has four bytes, and the table needs no clearing.
#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <span>
#include <utility>

#include "base/numbers.h"
#include "learn/models/plain_vector.h"
#include "nightjar/types.h"

namespace nightjar {

template <typename StoredKey>
class KeyNumbering {
 public:
  // Replaces each key with its id, and appends the distinct ones to `distinct`. `expected` is a
  // guess at their number, which affects only the speed.
  void Number(std::span<StoredKey> keys, size_t expected, PlainVector<Key>& distinct) {
    const size_t count = keys.size();
    expected = std::min(expected, count);
    if (firsts_.size() < count) {
      firsts_.resize(std::bit_ceil(count));
      listed_.resize(firsts_.size());
    }
    FindAllFirsts(keys, expected);

    const Position* const firsts = firsts_.data();
    Position* const news = listed_.data();
    size_t size = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) {
      news[size] = i;
      size += firsts[i] >= i;  // Cheaper than ==.
    }
    distinct.resize(distinct.size() + size);
    Key* const out = distinct.data() + distinct.size() - size;
#pragma GCC unroll 8
    for (size_t id = 0; id < size; ++id) out[id] = std::exchange(keys[news[id]], id);
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) keys[i] = keys[firsts[i]];
  }

 private:
  using Position = uint32_t;

  // Keys are hashes, so the first round takes their own low bits.
  void FindAllFirsts(std::span<const StoredKey> keys, size_t expected) {
    size_t left = FindFirsts(keys.data(), keys.size(), expected, std::identity(), std::identity());
    const auto position_at = [listed = listed_.data()](size_t i) { return listed[i]; };
    for (uint64_t round = 1; left > 0; ++round) {
      const auto hash = [factor = Mix64(round) | 1](uint64_t key) { return key * factor >> 40; };
      left = FindFirsts(keys.data(), left, left, position_at, hash);
    }
  }

  // Sets `firsts_` at `count` rising positions. Lists those where it is wrong, and returns how many
  // they are. The last key to write a slot is right, so every round makes progress.
  size_t FindFirsts(const StoredKey* keys, size_t count, size_t expected, auto position_at,
                    auto hash) {
    const size_t mask = std::bit_ceil(2 * expected + 2) - 1;
    if (slots_.size() <= mask) slots_.resize(mask + 1);
    Position* const slots = slots_.data();
    Position* const firsts = firsts_.data();
    Position* const wrong = listed_.data();
#pragma GCC unroll 8
    for (auto i = static_cast<ptrdiff_t>(count) - 1; i >= 0; --i) {
      slots[hash(keys[position_at(i)]) & mask] = position_at(i);
    }
    size_t left = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) {
      const size_t position = position_at(i);
      const StoredKey key = keys[position];
      const Position first = firsts[position] = slots[hash(key) & mask];
      wrong[left] = position;
      left += keys[first] != key;
    }
    return left;
  }

  std::vector<Position> slots_;
  std::vector<Position> firsts_;  // By position: where its key first appears.
  std::vector<Position> listed_;
};

}  // namespace nightjar
