// Numbers 64-bit keys in the order in which they first appear.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "base/numbers.h"
#include "base/status.h"
#include "nightjar/types.h"
#include "weights/zeroed_memory.h"

namespace nightjar {

// Linear probing with each key beside its number, so that one prefetched cache line answers most
// look-ups. absl::flat_hash_map needs two, one after the other.
class KeyIndex {
 public:
  static constexpr size_t kAbsent = std::numeric_limits<size_t>::max();

  const std::vector<Key>& keys() const { return keys_; }
  void Prefetch(Key key) const { PrefetchFar(entries_.data<Entry>() + Home(key)); }

  size_t Find(Key key) const { return Probe(key).ordinal - 1; }

  size_t FindOrAdd(Key key) {
    Entry& entry = Probe(key);
    if (entry.ordinal != 0) return entry.ordinal - 1;
    keys_.push_back(key);
    entry = {key, keys_.size()};
    if (8 * keys_.size() > 5 * capacity()) Grow();
    return keys_.size() - 1;
  }

 private:
  struct Entry {
    Key key;
    size_t ordinal;  // Its number plus one; 0 in a free entry.
  };

  size_t capacity() const { return size_t{1} << bits_; }
  // The high bits: the low ones chose the shard, and growth then moves entries in order.
  size_t Home(Key key) const { return Mix64(key) >> (64 - bits_); }

  // The key's entry, or the free one where it belongs.
  Entry& Probe(Key key) const {
    auto* entries = entries_.data<Entry>();
    size_t i = Home(key);
    while (entries[i].key != key && entries[i].ordinal != 0) i = (i + 1) & (capacity() - 1);
    return entries[i];
  }

  void Grow() {
    const ZeroedMemory old = std::exchange(entries_, ZeroedMemory(2 * entries_.size()));
    if (entries_.data() == nullptr) FailOutOfMemory();
    ++bits_;
    for (const Entry& entry : std::span(old.data<Entry>(), capacity() / 2)) {
      if (entry.ordinal != 0) Probe(entry.key) = entry;
    }
  }

  int bits_ = 3;
  ZeroedMemory entries_{capacity() * sizeof(Entry)};
  std::vector<Key> keys_;
};

}  // namespace nightjar
