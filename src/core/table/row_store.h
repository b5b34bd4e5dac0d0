// Where a table's rows lie, and how a section's keys find them.
#pragma once

#include "core/table/key_index.h"
#include "core/table/table.h"

namespace nightjar {

constexpr size_t kBatchRows = KeyIndex::Search::kMostKeys;

// Rows that are all located, and asked for, before any is used.
struct LocatedRows : KeyIndex::Search {
  char* rows[kBatchRows];

  std::span<char* const> addresses() const { return {rows, count}; }
};

// A row lives at its own number, or at a place that an index gives out on the first push: that
// serves sparse matrices, and also those whose untouched rows are noise instead of zeros.
//
// A primary numbers new rows when it logs a push. They are reserved until that push is applied, and
// meanwhile count as absent.
class RowStore {
 public:
  RowStore(const Slice& slice, size_t row_bytes)
      : sparse_(slice.sparse),
        indexed_(slice.sparse || slice.spec.init_scale() > 0),
        row_bytes_(row_bytes),
        most_unindexed_(slice.most_unindexed),
        batch_rows_(std::clamp<size_t>(kBatchValues / slice.spec.width(), 1, kBatchRows)),
        direct_rows_(indexed_ ? 0 : slice.rows),
        direct_(direct_rows_ * row_bytes),
        zeros_(row_bytes),
        index_(row_bytes) {
    if (has_memory()) direct_.TouchIfLarge();
  }

  static constexpr size_t kBatchValues = 2048;  // Or one row.

  bool has_memory() const { return direct_.data() != nullptr; }
  bool indexed() const { return indexed_; }
  size_t size() const { return indexed_ ? index_.size() - reserved_ : direct_rows_; }
  size_t bytes() const { return indexed_ ? index_.bytes() : direct_.size(); }
  size_t batch_rows() const { return batch_rows_; }
  char* At(size_t place) const {
    return indexed_ ? index_.RowAt(place) : direct_.data() + place * row_bytes_;
  }
  Key KeyAt(size_t place) const { return indexed_ ? index_.KeyAt(place) : place; }
  const Key* keys() const { return indexed_ ? index_.keys().data() : nullptr; }
  size_t FindOrAdd(Key key);
  // For an indexed store that has numbered no rows yet.
  template <typename Drops>
  void DropRowsIf(Drops drops) {
    index_.DropRowsIf(drops);
    order_ = OrderOf(0, index_.keys());
  }

  // The share of some neighbouring rows in NumberingHeader::order.
  static uint64_t OrderOf(uint64_t first_place, std::span<const Key> keys);

  // See Weights and Table. These are for an indexed store.
  void Number(Section& section, Bytes& numbers);
  void CancelNumbers();
  bool IsNext(const NumberingHeader& numbering) const {
    return numbering.known == size() && numbering.order == order_;
  }
  void CompleteIndex() {
    if (index_.unindexed() > 0) index_.Complete();
  }
  // Must precede ForNumbered.
  void AddRows(const NumberedRows& rows);

  // Asks for the first `bytes` of one batch of rows, from places[first] on.
  void PrefetchBatch(std::span<const uint32_t> places, size_t first, size_t bytes) const {
    PrefetchRows(At(0), row_bytes_,
                 places.subspan(first, std::min(batch_rows_, places.size() - first)), bytes);
  }

  void Prefetch(Key key) const { indexed_ ? index_.Prefetch(key) : PrefetchFar(At(key)); }
  void Prefetch(const Section& section) const {
    if (section.form == KeyForm::kNumbered) return;
    for (size_t i = 0; i < std::min<size_t>(section.count, batch_rows_); ++i) {
      Prefetch(KeyIn(section, i));
    }
  }

  // These hand `visit` a section's rows in batches, having asked for the first `bytes` of each.
  // Here an absent row reads as zeros.
  template <typename Visit>
  void ForRead(const Section& section, size_t bytes, Visit visit) const {
    ForEachBatch(section, bytes, [&](LocatedRows& batch) {
      if (indexed_) index_.Find(batch);
      if (reserved_ > 0) batch.absent |= ReservedIn(batch);
      FindAddresses(batch);
      ForEachBit(batch.absent, [&](size_t i) { batch.rows[i] = zeros_.data(); });
      visit(batch);
    });
  }
  // Here it is added.
  template <typename Visit>
  void ForPush(const Section& section, size_t bytes, Visit visit) {
    CancelNumbers();
    CompleteIndex();
    ForEachBatch(section, bytes, [&](LocatedRows& batch) {
      if (indexed_) index_.FindOrAdd(batch);
      ForEachBit(batch.absent,
                 [&](size_t i) { order_ += OrderOf(batch.places[i], batch.keys[i]); });
      FindAddresses(batch);
      visit(batch);
    });
  }
  // Here it is present, and the batches lack their keys.
  template <typename Visit>
  void ForNumbered(std::span<const uint32_t> numbers, size_t bytes, Visit visit) const {
    PrefetchBatch(numbers, 0, bytes);
    for (LocatedRows batch; batch.first < numbers.size(); batch.first += batch.count) {
      batch.count = std::min(batch_rows_, numbers.size() - batch.first);
      PrefetchBatch(numbers, batch.first + batch.count, bytes);
      std::copy_n(&numbers[batch.first], batch.count, batch.places);
      FindAddresses(batch);
      visit(batch);
    }
  }

  // Fills in a batch's rows from its places.
  void FindAddresses(LocatedRows& batch) const {
    char* const first = At(0);
    const size_t step = row_bytes_;
    for (size_t i = 0, count = batch.count; i < count; ++i) {
      batch.rows[i] = first + batch.places[i] * step;
    }
  }

 private:
  // A row's share in NumberingHeader::order.
  static uint64_t OrderOf(uint64_t place, Key key) {
    return Mix64(key + place * 0x9e3779b97f4a7c15);
  }
  uint64_t ReservedIn(const LocatedRows& batch) const;

  Key KeyIn(const Section& section, size_t i) const {
    return sparse_ ? AsSpan<Key>(section.keys)[i] : AsSpan<uint32_t>(section.keys)[i];
  }

  // An indexed store's places are only guesses.
  template <typename Visit>
  void ForEachBatch(const Section& section, size_t bytes, Visit visit) const {
    const auto search = [&](auto keys) {
      index_.ForEachSearch<LocatedRows>(keys, batch_rows_, bytes, visit);
    };
    if (sparse_) return search(AsSpan<Key>(section.keys).first(section.count));
    const auto rows = AsSpan<uint32_t>(section.keys).first(section.count);
    if (indexed_) return search(rows);
    ForNumbered(rows, bytes, [&](LocatedRows& batch) {
      std::copy_n(batch.places, batch.count, batch.keys);
      visit(batch);
    });
  }

  const bool sparse_;
  const bool indexed_;
  const size_t row_bytes_;
  const size_t most_unindexed_;
  const size_t batch_rows_;
  const size_t direct_rows_;
  ZeroedMemory direct_;
  ZeroedMemory zeros_;
  KeyIndex index_;
  size_t reserved_ = 0;  // The index's last rows.
  uint64_t order_ = 0;   // Of the others.
  uint64_t reserved_order_ = 0;
};

}  // namespace nightjar
