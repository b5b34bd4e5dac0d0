// Numbers a stream of hashes: equal ones get the same id, and the ids count up from 0.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace nightjar {

// A hash's own low bits pick its slot. `Id` must be wide enough for the number of distinct hashes.
template <typename Hash, typename Id>
class Distinct {
 public:
  std::span<const Hash> hashes() const { return {hashes_.data(), size_}; }  // By id.

  // A good guess at how many will be distinct saves growing the table.
  void Clear(size_t expected) {
    size_ = 0;
    Rebuild(expected + expected / 8 + kRun);
  }
  void Clear() { Clear(size_); }

  // Writes each hash's id to `ids`.
  void Add(std::span<const Hash> hashes, Id* ids) {
    for (size_t done = 0; done < hashes.size(); done += kRun) {
      AddRun(hashes.subspan(done, std::min(kRun, hashes.size() - done)), ids + done);
    }
  }

 private:
  static constexpr size_t kRun = 256;
  static constexpr size_t kSlotsPerHash = 2;
  static constexpr size_t kCachedBytes = 32 << 10;

  struct Slot {
    Hash hash;
    uint32_t number;  // The id plus 1, or 0 if the slot is free.
  };

  // Whether a hash is new, known or displaced cannot be foreseen, so nothing branches on it. The
  // run's hashes all try their first slot, those that met another hash try the next, and so on.
  void AddRun(std::span<const Hash> run, Id* ids) {
    if (size_ + run.size() > capacity_) Rebuild(size_ + run.size());
    Slot* const slots = slots_.data();
    Hash* const known = hashes_.data();
    const size_t mask = slots_.size() - 1;
    size_t size = size_;
    std::array<uint32_t, kRun> pending;  // NOLINT(*-member-init)
    size_t left = 0;
    const auto probe = [&](uint32_t i, size_t distance) {
      const Hash hash = run[i];
      Slot& slot = slots[(hash + distance) & mask];
      const size_t if_free = size_t{0} - (slot.number == 0);  // All ones, or none.
      const Hash owner = slot.hash | (hash & if_free);
      known[size] = hash;
      size -= if_free;
      const uint32_t number = slot.number | (size & if_free);
      slot = {owner, number};
      ids[i] = static_cast<Id>(number - 1);
      pending[left] = i;
      left += owner != hash;
    };
    size_t distance = 0;
    if (slots_.size() * sizeof(Slot) > kCachedBytes) {
      for (const Hash hash : run) __builtin_prefetch(&slots[hash & mask], 1);
      for (uint32_t i = 0; i < run.size(); ++i) probe(i, 0);
      distance = 1;
    } else {  // Most are known, and need only be looked up.
      for (size_t i = 0; i < run.size(); ++i) {
        const Slot slot = slots[run[i] & mask];
        ids[i] = static_cast<Id>(slot.number - 1);
        pending[left] = i;
        left += (slot.hash != run[i]) | (slot.number == 0);
      }
    }
    for (; left > 0; ++distance) {
      const size_t count = std::exchange(left, 0);
      for (size_t i = 0; i < count; ++i) probe(pending[i], distance);
    }
    size_ = size;
  }

  void Rebuild(size_t capacity) {
    capacity_ = std::bit_ceil(capacity);
    if (hashes_.size() <= capacity_) hashes_.resize(capacity_ + 1);
    slots_.assign(kSlotsPerHash * capacity_, {});
    const size_t mask = slots_.size() - 1;
    for (uint32_t id = 0; id < size_; ++id) {
      size_t place = hashes_[id] & mask;
      while (slots_[place].number != 0) place = (place + 1) & mask;
      slots_[place] = {hashes_[id], id + 1};
    }
  }

  std::vector<Slot> slots_;
  std::vector<Hash> hashes_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace nightjar
