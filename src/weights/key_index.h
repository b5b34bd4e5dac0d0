// Numbers 64-bit keys in the order in which they first appear.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <vector>

#include "base/status.h"
#include "nightjar/types.h"

namespace nightjar {

class KeyIndex {
 public:
  static constexpr size_t kAbsent = std::numeric_limits<size_t>::max();

  const std::vector<Key>& keys() const { return keys_; }
  void Reserve(size_t count) { places_.reserve(count); }
  void Prefetch(Key key) const { places_.prefetch(key); }

  size_t Find(Key key) const {
    const auto found = places_.find(key);
    return found == places_.end() ? kAbsent : found->second;
  }
  size_t FindOrAdd(Key key) {
    const auto [found, added] = places_.try_emplace(key, keys_.size());
    if (added) keys_.push_back(key);
    return found->second;
  }

 private:
  absl::flat_hash_map<Key, size_t> places_;
  std::vector<Key> keys_;
};

}  // namespace nightjar
