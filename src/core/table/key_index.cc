#include "core/table/key_index.h"

#include <cstring>
#include <numeric>

#include "base/status.h"
#include "base/vectorize.h"

namespace nightjar {

constexpr size_t kMostIndexedRows = KeyIndex::kAbsent - 1;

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

NJ_VECTORIZED void KeyIndex::TakeAndHash(const Key* __restrict keys, Search& search) {
  const size_t count = search.count;
  for (size_t i = 0; i < count; ++i) search.hashes[i] = Mix64(search.keys[i] = keys[i]);
}

NJ_VECTORIZED void KeyIndex::Guess(Search& search, size_t bytes, const Search& next) const {
  const Bucket* const first = buckets();
  const Key* const keys = keys_.data<Key>();
  const Homes homes = homes_;
  const size_t count = search.count;
  const uint64_t* const later = next.count == count ? next.hashes : search.hashes;
  // In a loop of their own, these are vectorized.
  uint64_t own_homes[Search::kMostKeys];
  uint64_t later_homes[Search::kMostKeys];
  for (size_t i = 0; i < count; ++i) {
    own_homes[i] = homes.Of(search.hashes[i]);
    later_homes[i] = homes.Of(later[i]);
  }
  uint64_t absent = 0;
  for (size_t i = 0; i < count; ++i) {
    PrefetchFar(first + later_homes[i]);
    const Bucket* bucket = first + own_homes[i];
    const uint32_t matches = bucket->Matches(search.hashes[i]);
    // Without a match the guess is row 0, which is in cache.
    const Place place =
        bucket->places[std::countr_zero(matches | 1U << (kSlots - 1))] & -Place{matches != 0};
    const uint32_t full = (bucket->count + 16 - kSlots) / 16;
    search.places[i] = place;
    absent |= uint64_t{(matches | full) == 0} << i;
    // A key that a full bucket lacks may be in the next.
    const bool overflowed = matches < full;
    PrefetchFar(overflowed ? static_cast<const void*>(bucket + 1) : keys + place);
  }
  if (bytes > 0) PrefetchRows(rows_.data(), row_bytes_, {search.places, count}, bytes);
  if (later != next.hashes) {
    for (size_t i = 0; i < next.count; ++i) PrefetchFar(first + homes.Of(next.hashes[i]));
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

NJ_VECTORIZED void KeyIndex::IndexThrough(size_t end) {
  // While one run of keys is added, the buckets of the next are on their way.
  constexpr size_t kRun = 64;
  uint64_t hashes[2][kRun];
  const auto hash_run = [&](size_t first) __attribute__((always_inline)) {
    uint64_t* run = hashes[first / kRun % 2];
    const size_t count = std::min(kRun, end - std::min(first, end));
    for (size_t i = 0; i < count; ++i) run[i] = Mix64(KeyAt(first + i));
    for (size_t i = 0; i < count; ++i) PrefetchFar(buckets() + Home(run[i]));
  };
  hash_run(indexed_);
  for (size_t first = indexed_; first < end; first += kRun) {
    hash_run(first + kRun);
    const uint64_t* run = hashes[first / kRun % 2];
    for (size_t i = 0, count = std::min(kRun, end - first); i < count; ++i) {
      Insert(run[i], static_cast<Place>(first + i));
    }
  }
  indexed_ = end;
}

void KeyIndex::Truncate(size_t size) {
  size_ = size;
  const size_t indexed = std::exchange(indexed_, std::min(indexed_, size));
  if (indexed > 2 * size) return Rebuild(size);
  for (size_t place = size; place < indexed; ++place) {
    PutBack(TakeOut(Home(Mix64(KeyAt(place))), 1));
  }
}

void KeyIndex::ShrinkTo(size_t size) {
  size_ = size;
  keys_.ClearFrom(size * sizeof(Key));
  rows_.ClearFrom(size * row_bytes_);
  homes_ = {};
  buckets_ = ZeroedMemory(bucket_count() * sizeof(Bucket));
  Rebuild(size);
}

std::vector<KeyIndex::Place> KeyIndex::TakeOut(size_t first, size_t count) {
  std::vector<Place> places;
  places.reserve(count * kSlots);
  bool overflows = false;
  for (size_t i = first, taken = 0; taken < count || overflows; i = Next(i), ++taken) {
    const Bucket bucket = std::exchange(buckets()[i], {});
    for (const Place place : std::span(bucket.places, bucket.count)) {
      PrefetchFar(keys_.data<Key>() + place);
      places.push_back(place);
    }
    overflows = bucket.count == kSlots;
  }
  return places;
}

void KeyIndex::PutBack(std::span<const Place> places) {
  for (const Place place : places) {
    if (place < indexed_) Insert(Mix64(KeyAt(place)), place);
  }
}

// The keys lie outside the table, so it is rebuilt in place: a second one beside it would set the
// server's peak memory, and fresh pages cost more than the hashing.
void KeyIndex::Rebuild(size_t rows) {
  if (rows > kMostIndexedRows) FailOutOfMemory();
  std::memset(buckets_.data(), 0, buckets_.size());
  indexed_ = homes_.unmoved = 0;
  while (rows > bucket_count() * kKeysPerBucket) --homes_.shift;
  most_ = std::min(bucket_count() * kKeysPerBucket, kMostIndexedRows);
  buckets_.GrowTo(bucket_count() * sizeof(Bucket));
  constexpr size_t kRowsBetweenNotes = size_t{1} << 20;
  for (size_t end = kRowsBetweenNotes; end < size_; end += kRowsBetweenNotes) {
    IndexThrough(end);
    NoteStorageProgress();
  }
  IndexThrough(size_);
}

// Bucket i of the smaller table becomes buckets 2i and 2i + 1. Going from the last bucket down, the
// moved keys land where the others no longer are. All have moved once there are a 16th more keys.
void KeyIndex::Grow() {
  constexpr size_t kBucketsAtOnce = 128;
  constexpr size_t kMostRowsToRebuild = size_t{1} << 20;  // That is faster, and takes milliseconds.
  if (size_ > kMostIndexedRows) FailOutOfMemory();
  if (most_ < kMostRowsToRebuild) return Rebuild(size_);
  const bool starts = homes_.unmoved == 0;
  const uint64_t old_shift = starts ? homes_.shift : homes_.shift + 1;
  const size_t first = (starts ? bucket_count() : homes_.unmoved >> old_shift) - kBucketsAtOnce;
  // Before the table's size changes, since its last bucket may overflow into its first.
  const std::vector<Place> places = TakeOut(first, kBucketsAtOnce);
  homes_ = {.shift = old_shift - 1, .unmoved = first << old_shift};
  buckets_.GrowTo(bucket_count() * sizeof(Bucket));
  PutBack(places);
  most_ = first > 0 ? most_ + kBucketsAtOnce * kKeysPerBucket / 16
                    : std::min(bucket_count() * kKeysPerBucket, kMostIndexedRows);
}

void KeyIndex::Reserve(size_t rows) {
  if (rows > bucket_count() * kKeysPerBucket) Rebuild(std::max(rows, size_));
  Complete();
}

void KeyIndex::Complete() {
  if (size_ > most_ && unindexed() > indexed_) return Rebuild(size_);
  while (indexed_ < size_) {
    IndexThrough(std::min(size_, most_ + 1));
    if (indexed_ > most_) Grow();
  }
}

}  // namespace nightjar
