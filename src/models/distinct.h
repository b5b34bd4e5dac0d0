// Numbers a stream of hashes by first appearance.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace nightjar {

// A hash's own low bits pick its slot. A slot holds only an id, which keeps the table small; the
// hashes lie in id order, where the frequent ones share cache lines.
// `Id` must be wide enough for the number of distinct hashes.
template <typename Hash, typename Id>
class Distinct {
 public:
  std::span<const Hash> hashes() const { return {hashes_.data(), size_}; }

  // A good guess at how many will be distinct saves growing the table.
  void Clear(size_t expected) {
    size_ = 0;
    Rebuild(expected + kRun);
  }
  void Clear() { Clear(size_); }

  // Writes each hash's id to `ids`.
  void Add(std::span<const Hash> hashes, Id* ids) {
    for (size_t done = 0; done < hashes.size(); done += kRun) {
      // A run is read backwards, which the processor does not foresee.
      for (size_t i = done + kRun; i < std::min(done + 2 * kRun, hashes.size()); i += 8) {
        __builtin_prefetch(&hashes[i]);
        __builtin_prefetch(&ids[i]);
      }
      AddRun(hashes.subspan(done, std::min(kRun, hashes.size() - done)), ids + done);
    }
  }

 private:
  static constexpr size_t kRun = 256;
  static constexpr size_t kSlotsPerHash = 4;

  // Most hashes are known and in their first slot. The first loop settles those without a branch
  // or a store to the table, so its cache misses overlap. The second handles the rest.
  void AddRun(std::span<const Hash> run, Id* ids) {
    if (size_ + run.size() > capacity_) Rebuild(size_ + run.size());
    if (size_ == 0) hashes_[size_++] = run[0];
    const Id* slots = slots_.data();
    const Hash* known = hashes_.data();
    const Hash mask = mask_;
    std::array<uint64_t, kRun / 64> missed{};
    for (size_t first = 0; first < run.size(); first += 64) {
      uint64_t bits = 0;
#pragma GCC unroll 8
      for (size_t i = std::min(first + 64, run.size()); i != first; --i) {
        const Hash hash = run[i - 1];
        const Id id = slots[hash & mask];
        ids[i - 1] = id;
        bits = 2 * bits + (known[id] != hash);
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
  Id FindOrInsert(Hash hash) {
    if (hash == hashes_[0]) return 0;
    Id& slot = Probe(hash);
    if (slot == 0) {
      hashes_[size_] = hash;
      slot = static_cast<Id>(size_++);
    }
    return slot;
  }

  Id& Probe(Hash hash) {
    size_t place = hash & mask_;
    while (slots_[place] != 0 && hashes_[slots_[place]] != hash) place = (place + 1) & mask_;
    return slots_[place];
  }

  void Rebuild(size_t capacity) {
    capacity_ = std::bit_ceil(capacity);
    if (hashes_.size() < capacity_) hashes_.resize(capacity_);
    slots_.assign(kSlotsPerHash * capacity_, 0);
    mask_ = static_cast<Hash>(slots_.size() - 1);
    for (size_t id = 1; id < size_; ++id) Probe(hashes_[id]) = static_cast<Id>(id);
  }

  std::vector<Id> slots_;
  std::vector<Hash> hashes_;
  size_t size_ = 0;
  size_t capacity_ = 0;
  Hash mask_ = 0;
};

}  // namespace nightjar
