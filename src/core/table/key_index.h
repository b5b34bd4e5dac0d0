// Rows under 64-bit keys, numbered in the order in which their keys first appear.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <bit>
#include <limits>
#include <span>
#include <utility>
#include <vector>

#include "base/numbers.h"
#include "core/protocol/word_masks.h"
#include "core/table/zeroed_memory.h"
#include "nightjar/types.h"

namespace nightjar {

// Asks for the first `bytes` of some rows of `array`, which starts a cache line.
void PrefetchRows(const char* array, size_t row_bytes, std::span<const uint32_t> rows,
                  size_t bytes);

// Keys lie in one array and rows in another, so a row of 64 bytes is one cache line, and whoever
// has a row's number never loads its key. Frequent keys come early, so they share cache lines, and
// a new row costs no random access. The hash table holds only a row's number and one byte of its
// hash: 8 to 16 bytes for each key.
//
// A large hash table doubles in place, a few buckets for each new key. So no call but Reserve takes
// longer as the index grows.
class KeyIndex {
 public:
  using Place = uint32_t;
  static constexpr Place kAbsent = std::numeric_limits<Place>::max();

  explicit KeyIndex(size_t row_bytes) : row_bytes_(row_bytes), rows_(row_bytes) {}

  size_t size() const { return size_; }
  size_t bytes() const { return size_ * (sizeof(Key) + row_bytes_) + buckets_.size(); }
  std::span<const Key> keys() const { return {keys_.data<Key>(), size_}; }
  // A row starts as zeros. Adding a key may move all rows.
  char* RowAt(size_t place) const { return rows_.data() + place * row_bytes_; }
  Key KeyAt(size_t place) const { return keys_.data<Key>()[place]; }

  // Spares rebuilding the hash table on the way to this many rows.
  void Reserve(size_t rows);

  // Adds rows for keys that have none, but leaves them out of the hash table. Complete must then
  // precede any search.
  void Append(std::span<const Key> keys);
  size_t unindexed() const { return size_ - indexed_; }
  void Complete();
  // Drops the later rows, which must be zeros.
  void Truncate(size_t size);
  // Drops the rows for which `drops(row)` holds. The others keep their order.
  template <typename Drops>
  void DropRowsIf(Drops drops) {
    size_t kept = 0;
    for (size_t place = 0; place < size_; ++place) {
      NoteRowPassed(place);
      if (drops(RowAt(place)) || kept++ == place) continue;
      keys_.data<Key>()[kept - 1] = KeyAt(place);
      std::copy_n(RowAt(place), row_bytes_, RowAt(kept - 1));
    }
    if (kept < size_) ShrinkTo(kept);
  }

  void Prefetch(Key key) const { PrefetchFar(buckets() + Home(Mix64(key))); }
  Place Find(Key key) const { return Probe(key, Mix64(key)).place; }
  Place FindOrAdd(Key key) { return FindOrAdd(key, Mix64(key)); }

  // Many keys are found faster in passes without branches, whose cache misses overlap.
  struct Search {
    static constexpr size_t kMostKeys = 64;
    size_t first = 0;  // Among all the keys that ForEachSearch was given.
    size_t count = 0;
    Key keys[kMostKeys];
    uint64_t hashes[kMostKeys];
    Place places[kMostKeys];
    uint64_t absent = 0;  // A bit for each key that had no row.
  };
  static void Hash(Search& search);
  // Copies the keys in the same pass. Loads just after a memcpy would wait for all earlier stores.
  static void TakeAndHash(const Key* keys, Search& search);
  // Asks for the first `bytes` of the likely rows, and for the buckets of the hashed `next`.
  void Guess(Search& search, size_t bytes, const Search& next) const;
  // These correct the guesses. Keys may have been added meanwhile only before the second.
  void Find(Search& search) const;
  void FindOrAdd(Search& search);

  // Hands `visit` guessed searches of `batch_keys` keys each. While it has one, memory is on its
  // way for the rows of the next, and for the buckets of the one after that.
  template <typename Batch = Search, typename Visit>
  void ForEachSearch(auto keys, size_t batch_keys, size_t bytes, Visit visit) const {
    const auto take = [&](size_t first, Batch& batch) {
      batch.first = first;
      batch.count = std::min(batch_keys, keys.size() - first);
      // Among so many scattered reads, the processor does not see that these follow each other.
      nightjar::Prefetch(keys.data() + first, 2 * batch_keys, batch.count);
      if constexpr (sizeof keys[0] == sizeof(Key)) {
        TakeAndHash(keys.data() + first, batch);
      } else {
        std::copy_n(keys.data() + first, batch.count, batch.keys);
        Hash(batch);
      }
    };
    Batch batches[3];
    Batch* now = &batches[0];
    Batch* next = &batches[1];
    Batch* later = &batches[2];
    take(0, *now);
    take(now->count, *next);
    Guess(*now, bytes, *next);
    while (now->count > 0) {
      take(next->first + next->count, *later);
      Guess(*next, bytes, *later);
      visit(*now);
      now = std::exchange(next, std::exchange(later, now));
    }
  }

 private:
  static constexpr uint32_t kSlots = 12;
  static constexpr size_t kKeysPerBucket = 8;  // On average, when the table starts to double.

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

  // Where the search for a hash begins.
  struct Homes {
    size_t Of(uint64_t hash) const { return hash >> (shift + (hash < unmoved ? 1 : 0)); }

    uint64_t shift = 63;
    // While the table doubles, hashes below this are still where the smaller table had them.
    uint64_t unmoved = 0;
  };

  struct Found {
    Place place;
    Bucket* bucket;  // Where an absent key belongs.
  };

  Bucket* buckets() const { return buckets_.data<Bucket>(); }
  size_t Home(uint64_t hash) const { return homes_.Of(hash); }
  size_t Next(size_t bucket) const { return (bucket + 1) & (~uint64_t{0} >> homes_.shift); }
  size_t bucket_count() const { return size_t{1} << (64 - homes_.shift); }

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
    const auto added = static_cast<Place>(size_);
    *Extend(1) = key;
    bucket->Add(hash, added);
    indexed_ = size_;
    if (size_ > most_) Grow();
    return added;
  }

  // Returns where the new rows' keys belong.
  Key* Extend(size_t rows) {
    size_ += rows;
    keys_.GrowTo(size_ * sizeof(Key));
    rows_.GrowTo(size_ * row_bytes_);
    return keys_.data<Key>() + size_ - rows;
  }

  uint64_t WrongGuesses(const Search& search) const;
  void Insert(uint64_t hash, Place place) {
    size_t bucket = Home(hash);
    while (buckets()[bucket].count == kSlots) bucket = Next(bucket);
    buckets()[bucket].Add(hash, place);
  }
  void IndexThrough(size_t end);
  void Rebuild(size_t rows);
  void Grow();
  void ShrinkTo(size_t size);
  // Empties `count` buckets from `first` on, and those that they overflow into. Returns their rows.
  std::vector<Place> TakeOut(size_t first, size_t count);
  void PutBack(std::span<const Place> places);

  size_t row_bytes_;
  size_t size_ = 0;
  size_t indexed_ = 0;
  size_t most_ = 2 * kKeysPerBucket;  // Grow is due once more keys than this are indexed.
  Homes homes_;
  ZeroedMemory buckets_{2 * sizeof(Bucket)};
  ZeroedMemory keys_{sizeof(Key)};
  ZeroedMemory rows_;
};

}  // namespace nightjar
