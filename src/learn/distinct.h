// Numbers a stream of features by first appearance.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <vector>

#include "nightjar/rows.h"

namespace nightjar {

// Features are hashes already, so their own bits pick a slot. A slot holds only an id, which keeps
// the table small; the features lie in id order, where the frequent ones share cache lines.
// `Id` must be wide enough for the number of distinct features.
template <typename Id>
class Distinct {
 public:
  std::span<const Feature> features() const { return {features_.data(), size_}; }

  void Clear() {
    size_ = 0;
    std::ranges::fill(slots_, 0);
  }

  // Writes each feature's id to `ids`.
  void Add(std::span<const Feature> features, Id* ids) {
    for (size_t done = 0; done < features.size(); done += kRun) {
      AddRun(features.subspan(done, std::min(kRun, features.size() - done)), ids + done);
    }
  }

 private:
  static constexpr size_t kRun = 512;
  static constexpr size_t kSlotsPerFeature = 4;

  // Most features are known and in their first slot. The first loop settles those without a branch
  // or a store to the table, so its cache misses overlap. The second handles the rest.
  void AddRun(std::span<const Feature> run, Id* ids) {
    Reserve(size_ + run.size());
    if (size_ == 0) features_[size_++] = run[0];
    const Id* slots = slots_.data();
    const Feature* known = features_.data();
    const size_t mask = slots_.size() - 1;
    std::array<uint64_t, kRun / 64> missed{};
    for (size_t first = 0; first < run.size(); first += 64) {
      uint64_t bits = 0;
#pragma GCC unroll 8
      for (size_t i = std::min(first + 64, run.size()); i != first; --i) {
        const Feature feature = run[i - 1];
        const Id id = slots[feature & mask];
        ids[i - 1] = id;
        bits = 2 * bits + (known[id] != feature);
      }
      missed[first / 64] = bits;
    }
    for (size_t word = 0; word < missed.size(); ++word) {
      for (uint64_t bits = missed[word]; bits != 0; bits &= bits - 1) {
        const size_t i = 64 * word + std::countr_zero(bits);
        ids[i] = FindOrInsert(run[i]);
      }
    }
  }

  // Id 0 is never in the table, where 0 marks a free slot.
  Id FindOrInsert(Feature feature) {
    if (feature == features_[0]) return 0;
    Id& slot = Probe(feature);
    if (slot == 0) {
      features_[size_] = feature;
      slot = static_cast<Id>(size_++);
    }
    return slot;
  }

  Id& Probe(Feature feature) {
    const size_t mask = slots_.size() - 1;
    size_t place = feature & mask;
    while (slots_[place] != 0 && features_[slots_[place]] != feature) place = (place + 1) & mask;
    return slots_[place];
  }

  void Reserve(size_t size) {
    if (size <= features_.size()) return;
    features_.resize(std::bit_ceil(size));
    slots_.assign(kSlotsPerFeature * features_.size(), 0);
    for (size_t id = 1; id < size_; ++id) Probe(features_[id]) = static_cast<Id>(id);
  }

  std::vector<Id> slots_;
  std::vector<Feature> features_;
  size_t size_ = 0;
};

}  // namespace nightjar
