#include "core/table/position_order.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/storage_progress.h"
#include "core/protocol/shard_map.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {
namespace {

// Sorts the keys of one slot, which fit in the cache. Positions are spread evenly, so dealing them
// to as many buckets as keys leaves only a few neighbours out of order.
class SlotSorter {
 public:
  void Sort(std::span<const Key> keys, std::span<uint32_t> places) {
    constexpr size_t kKeysAhead = 32;
    if (places.size() < 2) return;
    const auto bits = static_cast<int>(std::bit_width(places.size()));
    const auto bucket = [bits](uint64_t position) { return position << kSlotBits >> (64 - bits); };
    next_.assign(size_t{1} << bits, 0);
    positions_.resize(places.size());
    for (size_t i = 0; i < places.size(); ++i) {
      if (i + kKeysAhead < places.size()) PrefetchFar(&keys[places[i + kKeysAhead]]);
      ++next_[bucket(positions_[i] = PositionOf(keys[places[i]]))];
    }
    std::exclusive_scan(next_.begin(), next_.end(), next_.begin(), 0U);
    dealt_.resize(places.size());
    for (size_t i = 0; i < places.size(); ++i) {
      dealt_[next_[bucket(positions_[i])]++] = {positions_[i], places[i]};
    }
    for (uint32_t begin = 0; const uint32_t end : next_) {
      if (end > begin + 1) std::sort(dealt_.begin() + begin, dealt_.begin() + end);
      begin = end;
    }
    for (size_t i = 0; i < places.size(); ++i) places[i] = dealt_[i].second;
  }

 private:
  std::vector<uint32_t> next_;  // By bucket.
  std::vector<uint64_t> positions_;
  std::vector<std::pair<uint64_t, uint32_t>> dealt_;  // Positions and places.
};

}  // namespace

std::vector<uint32_t> OrderByPosition(std::span<const Key> keys) {
  std::vector<uint32_t> next(kSlotMask + 1);
  for (uint32_t place = 0; const Key key : keys) {
    ++next[SlotOf(key)];
    NoteRowPassed(place++);
  }
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  std::vector<uint32_t> places(keys.size());
  for (uint32_t place = 0; const Key key : keys) {
    places[next[SlotOf(key)]++] = place;
    NoteRowPassed(place++);
  }
  SlotSorter sorter;
  for (uint32_t begin = 0; const uint32_t end : next) {
    sorter.Sort(keys, std::span(places).subspan(begin, end - begin));
    while (begin < end) NoteRowPassed(begin++);
  }
  return places;
}

}  // namespace nightjar
