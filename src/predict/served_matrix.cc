#include "predict/served_matrix.h"

#include "weights/arithmetic.h"

namespace nightjar {

ServedMatrix::ServedMatrix(const pb::MatrixSpec& spec, bool direct)
    : spec_rows_(spec.rows()),
      sparse_(IsSparse(spec)),
      direct_(direct && !sparse_),
      row_bytes_(RowBytes(spec)),
      size_(direct_ ? spec.rows() : 0),
      rows_(size_ * row_bytes_),
      zeros_(row_bytes_),
      index_(row_bytes_) {}

void ServedMatrix::Add(const RowBatch& rows, ShardId shard, uint32_t shards) {
  constexpr size_t kAhead = 64;
  const auto key_at = [&](size_t i) {
    return sparse_ ? rows.keys[i] : rows.keys[i] * shards + shard;
  };
  std::unique_lock lock(*adding_, std::defer_lock);
  if (!direct_) lock.lock();
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    if (i + kAhead < rows.keys.size()) Prefetch(std::array{key_at(i + kAhead)});
    size_t place = key_at(i);
    if (!direct_) {
      place = index_.FindOrAdd(place);
      size_ = index_.size();
    }
    std::memcpy(At(place), rows.values.data() + i * row_bytes_, row_bytes_);
  }
}

void ServedMatrix::Find(std::span<const Key> keys, const float** found) const {
  if (direct_) {
    const float* const rows = rows_.data<float>();
    const size_t floats = width();
    for (const Key key : keys) *found++ = rows + key * floats;
    return;
  }
  KeyIndex::Search search;  // NOLINT(*-member-init)
  for (; !keys.empty(); keys = keys.subspan(search.count)) {
    search.count = std::min(keys.size(), KeyIndex::Search::kMostKeys);
    std::copy_n(keys.data(), search.count, search.keys);
    KeyIndex::Hash(search);
    index_.Guess(search, row_bytes_, search);
    index_.Find(search);
    for (size_t i = 0; i < search.count; ++i) {
      const char* const choices[] = {index_.RowAt(search.places[i]), zeros_.data()};
      *found++ = reinterpret_cast<const float*>(choices[search.absent >> i & 1]);
    }
  }
}

void ServedMatrix::ForEachRow(const std::function<void(Key, ByteView)>& visit) const {
  std::vector<std::pair<Key, size_t>> order;
  for (size_t place = 0; place < index_.size(); ++place)
    order.emplace_back(index_.KeyAt(place), place);
  std::ranges::sort(order);
  for (size_t i = 0; i < size_; ++i) {
    const auto [key, place] = direct_ ? std::pair<Key, size_t>(i, i) : order[i];
    const ByteView row(At(place), row_bytes_);
    if (!AllZero(row)) visit(key, row);
  }
}

}  // namespace nightjar
