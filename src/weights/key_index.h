// Rows under 64-bit keys, numbered in the order in which their keys first appear.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <bit>
#include <cstring>
#include <limits>
#include <span>
#include <string_view>

#include "base/numbers.h"
#include "nightjar/types.h"
#include "weights/zeroed_memory.h"

namespace nightjar {

// Visits the positions of the set bits, lowest first.
template <typename Visit>
[[gnu::always_inline]] inline void ForEachBit(uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<size_t>(std::countr_zero(bits)));
}

// Each row lies behind its key in one array. Frequent keys come early, so their rows share cache
// lines, and a new row costs no random access. The hash table holds only a row's number and one
// byte of its hash: 8 to 16 bytes for each key.
class KeyIndex {
 public:
  using Place = uint32_t;
  static constexpr Place kAbsent = std::numeric_limits<Place>::max();

  explicit KeyIndex(size_t row_bytes) : stride_(sizeof(Key) + row_bytes), records_(stride_) {}

  size_t size() const { return size_; }
  size_t stride() const { return stride_; }  // From one row to the next.
  std::string_view records() const { return {records_.data(), size_ * stride_}; }
  // A row starts as zeros. Adding a key may move all rows.
  char* RowAt(size_t place) const { return records_.data() + place * stride_ + sizeof(Key); }
  Key KeyAt(size_t place) const {
    Key key;
    std::memcpy(&key, RowAt(place) - sizeof key, sizeof key);
    return key;
  }

  // Adds rows for keys that have none, but leaves them out of the hash table. Complete must then
  // precede any search.
  void Append(std::span<const Key> keys);
  size_t unindexed() const { return size_ - indexed_; }
  void Complete();
  // Drops the later rows, which must be zeros. Complete must follow this too.
  void Truncate(size_t size);

  void Prefetch(Key key) const { PrefetchFar(buckets() + Home(Mix64(key))); }
  Place Find(Key key) const { return Probe(key, Mix64(key)).place; }
  Place FindOrAdd(Key key) { return FindOrAdd(key, Mix64(key)); }

  // Many keys are found faster in passes without branches, whose cache misses overlap.
  struct Search {
    static constexpr size_t kMostKeys = 64;
    size_t count = 0;
    Key keys[kMostKeys];
    uint64_t hashes[kMostKeys];
    Place places[kMostKeys];
    uint64_t absent = 0;  // A bit for each key that had no row.
  };
  static void Hash(Search& search);
  // Asks for the first `bytes` of the likely rows, and for the buckets of the hashed `next`.
  void Guess(Search& search, size_t bytes, const Search& next) const;
  // These correct the guesses. Keys may have been added meanwhile only before the second.
  void Find(Search& search) const;
  void FindOrAdd(Search& search);

 private:
  static constexpr uint32_t kSlots = 12;

  // One cache line. A full one overflows into the next.
  struct Bucket {
    // The hash's lowest bits chose the shard, and its highest the bucket.
    static uint8_t TagOf(uint64_t hash) { return static_cast<uint8_t>(hash >> 24); }

    // A bit for each used slot that has the hash's tag.
    uint32_t Matches(uint64_t hash) const {
      uint32_t bits = 0;
#ifdef __SSE2__
      bits = _mm_movemask_epi8(
          _mm_cmpeq_epi8(_mm_load_si128(reinterpret_cast<const __m128i*>(this)),
                         _mm_set1_epi32(static_cast<int>(TagOf(hash) * 0x01010101U))));
#else
      for (uint32_t i = 0; i < kSlots; ++i) bits |= uint32_t{tags[i] == TagOf(hash)} << i;
#endif
      return bits & ((1U << count) - 1);
    }
    void Add(uint64_t hash, Place place) {
      const uint32_t slot = count++;
      tags[slot] = TagOf(hash);
      places[slot] = place;
    }

    uint8_t tags[kSlots];
    uint32_t count;
    Place places[kSlots];
  };
  static_assert(sizeof(Bucket) == kCacheLine);

  struct Found {
    Place place;
    Bucket* bucket;  // Where an absent key belongs.
  };

  Bucket* buckets() const { return buckets_.data<Bucket>(); }
  size_t Home(uint64_t hash) const { return hash >> shift_; }
  size_t Next(size_t bucket) const { return (bucket + 1) & (~uint64_t{0} >> shift_); }

  Found Probe(Key key, uint64_t hash) const {
    for (size_t i = Home(hash);; i = Next(i)) {
      Bucket* bucket = buckets() + i;
      for (uint32_t bits = bucket->Matches(hash); bits != 0; bits &= bits - 1) {
        const Place place = bucket->places[std::countr_zero(bits)];
        if (KeyAt(place) == key) return {place, bucket};
      }
      if (bucket->count < kSlots) return {kAbsent, bucket};
    }
  }

  Place FindOrAdd(Key key, uint64_t hash) {
    const auto [place, bucket] = Probe(key, hash);
    if (place != kAbsent) return place;
    const auto added = static_cast<Place>(size_++);
    records_.GrowTo(size_ * stride_);
    std::memcpy(RowAt(added) - sizeof key, &key, sizeof key);
    bucket->Add(hash, added);
    indexed_ = size_;
    if (size_ > most_) Complete();
    return added;
  }

  uint64_t WrongGuesses(const Search& search) const;
  void ClearBuckets();

  size_t stride_;
  size_t size_ = 0;
  size_t indexed_ = 0;
  size_t most_ = 16;  // Two thirds of the slots.
  uint64_t shift_ = 63;
  ZeroedMemory buckets_{2 * sizeof(Bucket)};
  ZeroedMemory records_;
};

}  // namespace nightjar
