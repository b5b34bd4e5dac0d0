#include "learn/models/sorted_rows.h"

#include <bit>
#include <numeric>
#include <utility>

#include "base/vectorize.h"
#include "learn/models/plain_vector.h"

namespace nightjar {
namespace {

NJ_VECTORIZED bool AreAscending(const uint64_t* positions, size_t count) {
  size_t wrong = 0;
  for (size_t i = 1; i < count; ++i) wrong += positions[i - 1] >= positions[i] ? 1 : 0;
  return wrong == 0;
}

}  // namespace

NJ_VECTORIZED void FindPositions(const Key* keys, size_t count, uint64_t* __restrict positions) {
  for (size_t i = 0; i < count; ++i) positions[i] = PositionOf(keys[i]);
}

std::optional<SortedRows> SortedRows::Create(std::vector<Outline> outlines, size_t row_bytes,
                                             uint64_t rows) {
  SortedRows made;
  made.row_bytes_ = row_bytes;
  for (std::optional<uint64_t> last; const Outline& block : outlines) {
    if (std::exchange(last, block.highest) >= block.lowest || block.lowest > block.highest) {
      return std::nullopt;
    }
    made.row_bits_ = std::max(made.row_bits_, static_cast<int>(std::bit_width(block.most_rows)));
  }
  if (made.row_bits_ + std::bit_width(outlines.size()) > 32) return std::nullopt;
  if (!outlines.empty()) {
    made.first_ = outlines.front().lowest;
    const uint64_t range = outlines.back().highest - made.first_;
    // Two to four rows in a stretch, on average.
    made.shift_ = std::min(static_cast<int>(std::bit_width(range / (rows + 1))) + 1, 63);
    made.stretches_ = (range >> made.shift_) + 1;
  }
  made.memory_.GrowTo((made.stretches_ + 2) * sizeof(uint32_t));
  made.starts_ = made.memory_.data<uint32_t>();
  std::fill_n(made.starts_ + made.stretches_, 2, outlines.size() << made.row_bits_);
  made.blocks_.resize(outlines.size() + 1);
  made.outlines_ = std::move(outlines);
  return made;
}

// A block fills in the stretches that begin after the block before it has ended.
bool SortedRows::SetBlock(size_t number, std::span<const Key> copy, const Key* keys,
                          const char* values) {
  const Outline& outline = outlines_[number];
  PlainVector<uint64_t> positions(copy.size());
  FindPositions(copy.data(), copy.size(), positions.data());
  if (copy.size() > outline.most_rows || !AreAscending(positions.data(), positions.size()) ||
      (!copy.empty() &&
       (positions.front() < outline.lowest || positions.back() > outline.highest))) {
    return false;
  }
  blocks_[number] = copy.empty() ? Block() : Block{keys, values, copy.size()};
  const auto stretch_of = [first = first_, shift = shift_](uint64_t position) {
    return (position - first) >> shift;
  };
  const uint64_t begin = number == 0 ? 0 : stretch_of(outlines_[number - 1].highest) + 1;
  const auto own = std::ranges::lower_bound(positions, begin, {}, stretch_of);
  uint32_t* const starts = starts_;
  for (const uint64_t position : std::span(own, positions.end())) ++starts[stretch_of(position)];
  std::exclusive_scan(starts + begin, starts + stretch_of(outline.highest) + 1, starts + begin,
                      static_cast<uint32_t>((number << row_bits_) + (own - positions.begin())));
  return true;
}

uint64_t SortedRows::size() const {
  uint64_t rows = 0;
  for (const Block& block : blocks_) rows += block.rows;
  return rows;
}

const char* SortedRows::FindSlowly(Key key, Stretch stretch, const char* absent) const {
  for (uint32_t place = stretch.begin; place < stretch.end; ++place) {
    const Block& block = blocks_[place >> row_bits_];
    if (RowAt(place) >= block.rows) {
      place |= RowAt(UINT32_MAX);  // On to the next block.
    } else if (block.keys[RowAt(place)] == key) {
      return block.values + RowAt(place) * row_bytes_;
    }
  }
  return absent;
}

}  // namespace nightjar
