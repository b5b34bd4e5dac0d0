#include "core/table/key_index.h"

#include <cstring>
#include <numeric>

#include "base/status.h"
#include "base/vectorize.h"

namespace nightjar {

void PrefetchRows(const char* array, size_t row_bytes, std::span<const uint32_t> rows,
                  size_t bytes) {
  bytes = std::min(bytes, kMostPrefetched);
  if (bytes <= std::gcd(row_bytes, kCacheLine)) {  // They never cross into a second line.
    for (const uint32_t row : rows) PrefetchFar(array + row * row_bytes);
    return;
  }
  for (const uint32_t row : rows) {
    const char* first = array + row * row_bytes;
    for (size_t offset = 0; offset < bytes; offset += kCacheLine) PrefetchFar(first + offset);
    PrefetchFar(first + bytes - 1);
  }
}

NJ_VECTORIZED void KeyIndex::Hash(Search& search) {
  const size_t count = search.count;
  for (size_t i = 0; i < count; ++i) search.hashes[i] = Mix64(search.keys[i]);
}

NJ_VECTORIZED void KeyIndex::Guess(Search& search, size_t bytes, const Search& next) const {
  const Bucket* const first = buckets();
  const Key* const keys = keys_.data<Key>();
  const uint64_t shift = shift_;
  const size_t count = search.count;
  const uint64_t* const later = next.count == count ? next.hashes : search.hashes;
  uint64_t absent = 0;
  for (size_t i = 0; i < count; ++i) {
    PrefetchFar(first + (later[i] >> shift));
    const Bucket* bucket = first + (search.hashes[i] >> shift);
    const uint32_t matches = bucket->Matches(search.hashes[i]);
    const Place place = bucket->places[std::countr_zero(matches | 1U << (kSlots - 1))];
    const uint32_t full = (bucket->count + 16 - kSlots) / 16;
    search.places[i] = place;
    absent |= uint64_t{(matches | full) == 0} << i;
    // A key that a full bucket lacks may be in the next.
    const bool overflowed = matches < full;
    PrefetchFar(overflowed ? static_cast<const void*>(bucket + 1) : keys + place);
  }
  if (bytes > 0) PrefetchRows(rows_.data(), row_bytes_, {search.places, count}, bytes);
  if (later != next.hashes) {
    for (size_t i = 0; i < next.count; ++i) PrefetchFar(first + (next.hashes[i] >> shift));
  }
  search.absent = absent;
}

NJ_VECTORIZED uint64_t KeyIndex::WrongGuesses(const Search& search) const {
  uint64_t wrong = 0;
  for (size_t i = search.count; i-- > 0;) {
    wrong = 2 * wrong + (KeyAt(search.places[i]) != search.keys[i] ? 1 : 0);
  }
  return wrong | search.absent;
}

NJ_VECTORIZED void KeyIndex::Find(Search& search) const {
  ForEachBit(WrongGuesses(search) & ~search.absent, [&](size_t i) {
    const Place place = Probe(search.keys[i], search.hashes[i]).place;
    if (place != kAbsent) search.places[i] = place;
    search.absent |= uint64_t{place == kAbsent} << i;
  });
}

NJ_VECTORIZED void KeyIndex::FindOrAdd(Search& search) {
  uint64_t added = 0;
  ForEachBit(WrongGuesses(search), [&](size_t i) {
    const size_t fresh = size_;
    search.places[i] = FindOrAdd(search.keys[i], search.hashes[i]);
    added |= uint64_t{search.places[i] == fresh} << i;
  });
  search.absent = added;
}

void KeyIndex::Append(std::span<const Key> keys) { std::ranges::copy(keys, Extend(keys.size())); }

void KeyIndex::Truncate(size_t size) {
  size_ = size;
  if (indexed_ > size) ClearBuckets();
}

void KeyIndex::ClearBuckets() {
  std::memset(buckets_.data(), 0, buckets_.size());
  indexed_ = 0;
}

// The keys lie outside the table, so it is rebuilt in place: a second one beside it would set the
// server's peak memory, and fresh pages cost more than the hashing.
void KeyIndex::GrowBuckets(size_t rows) {
  constexpr size_t kMostRows = kAbsent - 1;
  if (rows > kMostRows) FailOutOfMemory();
  if (rows <= most_) return;
  ClearBuckets();
  for (; rows > most_; most_ = std::min(2 * most_, kMostRows)) --shift_;
  buckets_.GrowTo(sizeof(Bucket) << (64 - shift_));
}

void KeyIndex::Reserve(size_t rows) {
  GrowBuckets(rows);
  Complete();
}

NJ_VECTORIZED void KeyIndex::Complete() {
  GrowBuckets(size_);
  // While one run of keys is added, the buckets of the next are on their way.
  constexpr size_t kRun = 64;
  uint64_t hashes[2][kRun];
  const auto hash_run = [&](size_t first) __attribute__((always_inline)) {
    uint64_t* run = hashes[first / kRun % 2];
    const size_t count = std::min(kRun, size_ - std::min(first, size_));
    for (size_t i = 0; i < count; ++i) run[i] = Mix64(KeyAt(first + i));
    for (size_t i = 0; i < count; ++i) PrefetchFar(buckets() + Home(run[i]));
  };
  hash_run(indexed_);
  for (size_t first = indexed_; first < size_; first += kRun) {
    hash_run(first + kRun);
    const uint64_t* run = hashes[first / kRun % 2];
    for (size_t i = 0, count = std::min(kRun, size_ - first); i < count; ++i) {
      size_t bucket = Home(run[i]);
      while (buckets()[bucket].count == kSlots) bucket = Next(bucket);
      buckets()[bucket].Add(run[i], static_cast<Place>(first + i));
    }
  }
  indexed_ = size_;
}

}  // namespace nightjar
