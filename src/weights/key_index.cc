#include "weights/key_index.h"

#include "base/status.h"

namespace nightjar {

// The rows hold the keys, so the table is rebuilt in place: a second one beside it would set the
// server's peak memory, and fresh pages cost more than the hashing.
void KeyIndex::Grow() {
  constexpr size_t kAhead = 64;
  constexpr size_t kMostRows = kAbsent - 1;
  if (size_ > kMostRows) FailOutOfMemory();
  std::memset(buckets_.data(), 0, buckets_.size());
  buckets_.GrowTo(2 * buckets_.size());
  --shift_;
  most_ = std::min(2 * most_, kMostRows);
  for (size_t place = 0; place < size_; ++place) {
    Prefetch(KeyAt(std::min(place + kAhead, size_ - 1)));
    const uint64_t hash = Mix64(KeyAt(place));
    size_t i = Home(hash);
    while (buckets()[i].count == kSlots) i = Next(i);
    buckets()[i].Add(hash, static_cast<Place>(place));
  }
}

}  // namespace nightjar
