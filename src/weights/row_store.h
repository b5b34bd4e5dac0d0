// Where a table's rows lie, and how a section's keys find them.
#pragma once

#include "weights/key_index.h"
#include "weights/table.h"

namespace nightjar {

constexpr size_t kBatchRows = 64;

// Rows that are all located, and asked for, before any is used.
struct LocatedRows {
  size_t first = 0;  // In the section.
  size_t count = 0;
  Key keys[kBatchRows];
  KeyIndex::Place places[kBatchRows];
  char* rows[kBatchRows];
  uint64_t absent = 0;  // A bit for each key that had no row.

  std::span<char* const> addresses() const { return {rows, count}; }
};

// Visits the positions of the set bits, lowest first.
template <typename Visit>
void ForEachBit(uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<size_t>(std::countr_zero(bits)));
}

// A row lives at its own number, or at a place that an index gives out on the first push: that
// serves sparse matrices, and also those whose untouched rows are noise instead of zeros.
class RowStore {
 public:
  RowStore(const Slice& slice, size_t row_bytes)
      : sparse_(slice.sparse),
        indexed_(slice.sparse || slice.spec.init_scale() > 0),
        row_bytes_(row_bytes),
        batch_rows_(std::clamp<size_t>(kBatchValues / slice.spec.width(), 1, kBatchRows)),
        direct_rows_(indexed_ ? 0 : slice.rows),
        direct_(direct_rows_ * row_bytes),
        zeros_(row_bytes),
        index_(row_bytes) {}

  static constexpr size_t kBatchValues = 2048;  // Or one row.

  bool has_memory() const { return direct_.data() != nullptr; }
  bool indexed() const { return indexed_; }
  size_t size() const { return indexed_ ? index_.size() : direct_rows_; }
  size_t batch_rows() const { return batch_rows_; }
  size_t stride() const { return indexed_ ? index_.stride() : row_bytes_; }
  char* At(size_t place) const {
    return indexed_ ? index_.RowAt(place) : direct_.data() + place * row_bytes_;
  }
  Key KeyAt(size_t place) const { return indexed_ ? index_.KeyAt(place) : place; }
  size_t FindOrAdd(Key key) { return indexed_ ? index_.FindOrAdd(key) : key; }

  static void PrefetchBytes(const char* first, size_t bytes) {
    const char* last = first + std::min<size_t>(bytes, 512) - 1;
    for (; first < last; first += kCacheLine) PrefetchFar(first);
    PrefetchFar(last);
  }

  void Prefetch(Key key) const { indexed_ ? index_.Prefetch(key) : PrefetchFar(At(key)); }
  void Prefetch(const Section& section) const {
    for (size_t i = 0; i < std::min<size_t>(section.count, batch_rows_); ++i) {
      Prefetch(KeyIn(section, i));
    }
  }

  // These hand `visit` a section's rows in batches, having asked for the first `bytes` of each.
  // Here an absent row reads as zeros.
  template <typename Visit>
  void ForRead(const Section& section, size_t bytes, Visit visit) const {
    ForEachBatch(section, bytes, [&](LocatedRows& batch) {
      ForEachBit(Missed(batch), [&](size_t i) {
        const KeyIndex::Place place = index_.Find(batch.keys[i]);
        batch.places[i] = place == KeyIndex::kAbsent ? 0 : place;
        batch.absent |= uint64_t{place == KeyIndex::kAbsent} << i;
      });
      FindAddresses(batch);
      ForEachBit(batch.absent, [&](size_t i) { batch.rows[i] = zeros_.data(); });
      visit(batch);
    });
  }
  // Here it is added.
  template <typename Visit>
  void ForPush(const Section& section, size_t bytes, Visit visit) {
    ForEachBatch(section, bytes, [&](LocatedRows& batch) {
      ForEachBit(Missed(batch), [&](size_t i) {
        const size_t fresh = index_.size();
        batch.places[i] = index_.FindOrAdd(batch.keys[i]);
        batch.absent |= uint64_t{batch.places[i] == fresh} << i;
      });
      FindAddresses(batch);
      visit(batch);
    });
  }

  // Fills in a batch's rows from its places.
  void FindAddresses(LocatedRows& batch) const {
    char* const first = At(0);
    const size_t step = stride();
    for (size_t i = 0, count = batch.count; i < count; ++i) {
      batch.rows[i] = first + batch.places[i] * step;
    }
  }

 private:
  Key KeyIn(const Section& section, size_t i) const {
    return sparse_ ? AsSpan<Key>(section.keys)[i] : AsSpan<uint32_t>(section.keys)[i];
  }

  // While one batch is visited, memory is on its way for the rows of the next, and for the index
  // entries of the one after that.
  template <typename Visit>
  void ForEachBatch(const Section& section, size_t bytes, Visit visit) const {
    LocatedRows batches[2];
    Guess(section, 0, bytes, batches[0]);
    for (size_t turn = 0; batches[turn].count > 0; turn ^= 1) {
      Guess(section, batches[turn].first + batches[turn].count, bytes, batches[turn ^ 1]);
      visit(batches[turn]);
    }
  }

  void Guess(const Section& section, size_t first, size_t bytes, LocatedRows& batch) const {
    const size_t count = std::min(batch_rows_, section.count - first);
    batch.first = first;
    batch.count = count;
    batch.absent = 0;
    if (!indexed_) {
      for (size_t i = 0; i < count; ++i) {
        batch.keys[i] = batch.places[i] = AsSpan<uint32_t>(section.keys)[first + i];
        PrefetchBytes(At(batch.places[i]), bytes);
      }
      return;
    }
    const size_t last = section.count - 1;
    for (size_t i = 0; i < count; ++i) {
      index_.Prefetch(KeyIn(section, std::min(first + count + i, last)));
      const Key key = KeyIn(section, first + i);
      const KeyIndex::Place place = index_.Guess(key);
      PrefetchBytes(index_.RowAt(place) - sizeof key, sizeof key + bytes);
      batch.keys[i] = key;
      batch.places[i] = place;
    }
  }

  // A bit for each wrong guess.
  uint64_t Missed(const LocatedRows& batch) const {
    uint64_t missed = 0;
    for (size_t i = indexed_ ? batch.count : 0; i-- > 0;) {
      missed = 2 * missed + (index_.Holds(batch.places[i], batch.keys[i]) ? 0 : 1);
    }
    return missed;
  }

  const bool sparse_;
  const bool indexed_;
  const size_t row_bytes_;
  const size_t batch_rows_;
  const size_t direct_rows_;
  ZeroedMemory direct_;
  ZeroedMemory zeros_;
  KeyIndex index_;
};

}  // namespace nightjar
