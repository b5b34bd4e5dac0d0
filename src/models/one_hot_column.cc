#include "models/one_hot_column.h"

namespace nightjar {
namespace {

// All columns' tables should stay in the second-level cache.
size_t SlotsFor(size_t columns) {
  constexpr size_t kSlotsInAll = 128 << 10;
  constexpr size_t kFewestSlots = 64;
  return std::bit_floor(std::max(kSlotsInAll / columns, kFewestSlots));
}

}  // namespace

template <typename StoredKey>
OneHotColumn<StoredKey>::OneHotColumn(uint64_t matrix_rows, size_t expected_rows, size_t columns)
    : matrix_rows_(matrix_rows), hot_(std::min(SlotsFor(columns), kSlots)) {
  // Growing would copy, and touch fresh pages again. Pages that are never used cost nothing.
  codes_.reserve(expected_rows);
  cold_.reserve(expected_rows);
}

template <typename StoredKey>
void OneHotColumn<StoredKey>::Clear() {
  hot_.Clear();
  block_starts_.clear();
  rows_ = cold_count_ = 0;
}

template <typename StoredKey>
void OneHotColumn<StoredKey>::Prefetch(size_t rows) const {
  const size_t end = std::min(rows_ + rows, codes_.size());
  for (size_t row = rows_; row < end; row += 32) __builtin_prefetch(&codes_[row], 1);
  if (rows_ == 0) return;
  const size_t cold_end = std::min(cold_count_ + rows * cold_count_ / rows_ + 16, cold_.size());
  for (size_t i = cold_count_; i < cold_end; i += 64 / sizeof(StoredKey))
    __builtin_prefetch(&cold_[i], 1);
}

template <typename StoredKey>
void OneHotColumn<StoredKey>::Add(std::span<const Feature> features) {
  if (codes_.size() < rows_ + features.size()) codes_.resize(rows_ + features.size());
  if (cold_.size() < cold_count_ + features.size()) cold_.resize(cold_count_ + features.size());
  while (!features.empty()) {
    if (rows_ % kBlockRows == 0) block_starts_.push_back(cold_count_);
    const size_t count = std::min(
        {features.size(), kBlockRows - rows_ % kBlockRows, HotKeys<StoredKey>::kMostFeatures});
    const size_t start = block_starts_.back();
    cold_count_ = start + hot_.Code(features.first(count), matrix_rows_, &codes_[rows_],
                                    &cold_[start], cold_count_ - start);
    rows_ += count;
    features = features.subspan(count);
  }
}

template <typename StoredKey>
void OneHotColumn<StoredKey>::AssignPlaces(KeyNumbering<StoredKey>& numbering,
                                           std::vector<Key>& keys) {
  block_starts_.push_back(cold_count_);
  first_place_ = keys.size();
  for (const uint16_t slot : hot_.taken()) keys.push_back(hot_.keys[slot]);
  const size_t first_cold = keys.size();
  numbering.Number(std::span(cold_).first(cold_count_), cold_places_, keys);
  cold_places_ = keys.size() - first_cold;
}

template class OneHotColumn<uint32_t>;
template class OneHotColumn<Key>;

}  // namespace nightjar
