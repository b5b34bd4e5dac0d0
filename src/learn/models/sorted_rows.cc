#include "learn/models/sorted_rows.h"

#include <bit>
#include <numeric>

namespace nightjar {

void SortedRows::Add(const RowBatch& rows) {
  if (rows.keys.empty()) return;
  const size_t size = size_ + rows.keys.size();
  keys_.GrowTo(size * sizeof(Key));
  values_.GrowTo(size * row_bytes_);
  std::ranges::copy(rows.keys, keys_.data<Key>() + size_);
  std::ranges::copy(rows.values, values_.data() + size_ * row_bytes_);
  size_ = size;
}

void SortedRows::Seal() {
  keys_.GrowTo((size_ + kComparedAtOnce) * sizeof(Key));
  if (size_ > 0) {
    first_ = PositionOf(keys().front());
    const uint64_t range = PositionOf(keys().back()) - first_;
    // Two to four rows in a stretch, on average.
    shift_ = std::min(static_cast<int>(std::bit_width(range / size_)) + 1, 63);
    stretches_ = (range >> shift_) + 1;
  }
  starts_.GrowTo((stretches_ + 2) * sizeof(uint32_t));
  const std::span starts(starts_.data<uint32_t>(), stretches_ + 2);
  for (const Key key : keys()) ++starts[(PositionOf(key) - first_) >> shift_];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
}

}  // namespace nightjar
