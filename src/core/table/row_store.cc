#include "core/table/row_store.h"

#include "base/vectorize.h"

namespace nightjar {

NJ_VECTORIZED uint64_t RowStore::OrderOf(uint64_t first_place, std::span<const Key> keys) {
  uint64_t order = 0;
  for (size_t i = 0; i < keys.size(); ++i) order += OrderOf(first_place + i, keys[i]);
  return order;
}

NJ_VECTORIZED uint64_t RowStore::ReservedIn(const LocatedRows& batch) const {
  const uint64_t first = size();
  uint64_t reserved = 0;
  for (size_t i = 0; i < batch.count; ++i) reserved |= uint64_t{batch.places[i] >= first} << i;
  return reserved;
}

size_t RowStore::FindOrAdd(Key key) {
  if (!indexed_) return key;
  CancelNumbers();
  CompleteIndex();
  const size_t fresh = size();
  const size_t place = index_.FindOrAdd(key);
  if (place == fresh) order_ += OrderOf(place, key);
  return place;
}

void RowStore::Number(Section& section, Bytes& numbers) {
  CompleteIndex();
  NumberingHeader header{static_cast<uint32_t>(index_.size()), section.count,
                         order_ + reserved_order_};
  numbers.Resize(0);
  numbers.Resize(NumberedRowsBytes(header, section.count));
  auto* const added = reinterpret_cast<Key*>(numbers.data() + sizeof header);
  auto* const places = reinterpret_cast<uint32_t*>(added + section.count);
  Key* next = added;
  ForEachBatch(section, 0, [&](LocatedRows& batch) {
    index_.FindOrAdd(batch);
    ForEachBit(batch.absent, [&](size_t i) { *next++ = batch.keys[i]; });
    std::copy_n(batch.places, batch.count, places + batch.first);
  });
  header.added = static_cast<uint32_t>(next - added);
  reserved_ += header.added;
  reserved_order_ += OrderOf(header.known, {added, next});

  std::memcpy(numbers.data(), &header, sizeof header);
  std::memmove(next, places, section.count * sizeof(uint32_t));
  numbers.Resize(NumberedRowsBytes(header, section.count));
  section.form = KeyForm::kNumbered;
  section.keys = {};
  section.coded_keys = numbers.view();
}

void RowStore::CancelNumbers() {
  if (reserved_ == 0) return;
  index_.Truncate(size());
  reserved_ = reserved_order_ = 0;
}

void RowStore::AddRows(const NumberedRows& rows) {
  NJ_CHECK(IsNext(rows));
  const uint64_t order = OrderOf(rows.known, rows.keys);
  order_ += order;
  // A former primary's reserved rows may differ from those of its successor.
  if (rows.added <= reserved_ &&
      std::ranges::equal(index_.keys().subspan(rows.known, rows.added), rows.keys)) {
    reserved_ -= rows.added;
    reserved_order_ -= order;
    return;
  }
  CancelNumbers();
  index_.Append(rows.keys);
  if (index_.size() > most_unindexed_) index_.Complete();
}

}  // namespace nightjar
