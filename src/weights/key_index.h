// Rows under 64-bit keys, numbered in the order in which their keys first appear.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <bit>
#include <cstring>
#include <limits>

#include "base/numbers.h"
#include "nightjar/types.h"
#include "weights/zeroed_memory.h"

namespace nightjar {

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
  // A row starts as zeros. Adding a key may move all rows.
  char* RowAt(size_t place) const { return records_.data() + place * stride_ + sizeof(Key); }
  Key KeyAt(size_t place) const {
    Key key;
    std::memcpy(&key, RowAt(place) - sizeof key, sizeof key);
    return key;
  }

  Place Find(Key key) const { return Probe(key, Mix64(key)).place; }

  Place FindOrAdd(Key key) {
    const uint64_t hash = Mix64(key);
    const auto [place, bucket] = Probe(key, hash);
    if (place != kAbsent) return place;
    const auto added = static_cast<Place>(size_++);
    records_.GrowTo(size_ * stride_);
    std::memcpy(RowAt(added) - sizeof key, &key, sizeof key);
    bucket->Add(hash, added);
    if (size_ > most_) Grow();
    return added;
  }

  // Many keys are found faster in three passes, whose cache misses overlap as they have no
  // branches: Prefetch; Guess, and prefetch that row; Holds. Find is left with the absent keys, and
  // a few in a hundred of the others.
  void Prefetch(Key key) const { PrefetchFar(buckets() + Home(Mix64(key))); }
  Place Guess(Key key) const {
    const uint64_t hash = Mix64(key);
    const Bucket* bucket = buckets() + Home(hash);
    const uint32_t matches = bucket->Matches(hash);
    PrefetchFar(bucket + (int{matches == 0} & int{bucket->count == kSlots}));
    return bucket->places[std::countr_zero(matches | 1U << (kSlots - 1))];
  }
  bool Holds(Place guess, Key key) const {
    return (int{KeyAt(guess) == key} & int{size_ > 0}) != 0;
  }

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

  void Grow();

  size_t stride_;
  size_t size_ = 0;
  size_t most_ = 16;  // Two thirds of the slots.
  uint64_t shift_ = 63;
  ZeroedMemory buckets_{2 * sizeof(Bucket)};
  ZeroedMemory records_;
};

}  // namespace nightjar
