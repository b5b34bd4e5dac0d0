#include "learn/models/layered_rows.h"

#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "base/vectorize.h"

namespace nightjar {
namespace {

constexpr size_t kSearchedAtOnce = 128;

const LayeredRows::Part& PartOfSlot(const LayeredRows::Layer& layer, uint64_t slot) {
  return layer[ShardOfSlot(slot, layer.size())];
}

}  // namespace

struct LayeredRows::Search {  // NOLINT(*-member-init)
  const Key* keys;
  const float* absent;
  const float** found;
  std::array<uint64_t, kSearchedAtOnce> positions;
  std::array<uint32_t, kSearchedAtOnce> layers;  // A bit for each that is still to be searched.
  std::array<uint32_t, kSearchedAtOnce> open;    // The places of the keys that are not decided.
};

LayeredRows::LayeredRows(std::vector<Layer> layers) : layers_(std::move(layers)) {
  if (layers_.size() == 1) return;
  const std::span deltas = std::span(layers_).first(layers_.size() - 1);
  uint64_t changes = 0;
  for (const Layer& layer : deltas) {
    for (const Part& part : layer) {
      if (part.removed != nullptr) changes += part.rows->size() + part.removed->size();
    }
  }
  const uint64_t in_slot = (changes >> kSlotBits) + 1;
  ranges_ = in_slot << kSlotBits;
  layers_at_.GrowTo(ranges_ * sizeof(uint32_t));
  for (uint32_t bit = 1; const Layer& layer : deltas) {
    const auto mark = [this, bit](Key key) { LayersAt(PositionOf(key)) |= bit; };
    for (const Part& part : layer) {
      if (part.removed == nullptr) continue;
      part.rows->ForEachKey(mark);
      part.removed->ForEachKey(mark);
    }
    for (uint64_t slot = 0; slot <= kSlotMask; ++slot) {
      if (PartOfSlot(layer, slot).removed != nullptr) continue;
      // A whole part also decides the keys that it lacks.
      for (uint32_t& bits : std::span(layers_at_.data<uint32_t>() + slot * in_slot, in_slot)) {
        bits |= bit;
      }
    }
    bit <<= 1;
  }
}

// Looks for each open key in the newest layer that is left to it. Returns how many stay open.
NJ_VECTORIZED size_t LayeredRows::SearchNextLayers(Search& search, size_t count) const {
  // NOLINTBEGIN(*-member-init)
  std::array<const Part*, kSearchedAtOnce> parts;
  std::array<const uint32_t*, kSearchedAtOnce> starts;
  std::array<SortedRows::Stretch, kSearchedAtOnce> stretches;
  // NOLINTEND(*-member-init)
  const char* const absent = reinterpret_cast<const char*>(search.absent);
  const auto narrow = [&](const SortedRows* Part::*list) __attribute__((always_inline)) {
    for (size_t i = 0; i < count; ++i) {
      starts[i] = (parts[i]->*list)->Locate(search.positions[search.open[i]]);
    }
    for (size_t i = 0; i < count; ++i) stretches[i] = (parts[i]->*list)->Narrow(starts[i]);
  };
  for (size_t i = 0; i < count; ++i) {
    uint32_t& layers = search.layers[search.open[i]];
    parts[i] = &PartOfSlot(layers_[std::countr_zero(layers)],
                           search.positions[search.open[i]] >> (64 - kSlotBits));
    layers &= layers - 1;
  }
  narrow(&Part::rows);
  for (size_t i = 0, end = std::exchange(count, 0); i < end; ++i) {
    const uint32_t place = search.open[i];
    const Part* const part = parts[i];
    const char* const row = part->rows->Find(search.keys[place], stretches[i], absent);
    search.found[place] = reinterpret_cast<const float*>(row);
    search.open[count] = place;
    parts[count] = part;
    count += size_t{row == absent} & size_t{part->removed != nullptr};
  }
  narrow(&Part::removed);
  for (size_t i = 0, end = std::exchange(count, 0); i < end; ++i) {
    const uint32_t place = search.open[count] = search.open[i];
    count += parts[i]->removed->Find(search.keys[place], stretches[i], absent) == absent ? 1 : 0;
  }
  return count;
}

void LayeredRows::Find(std::span<const Key> keys, const float* absent, const float** found) const {
  Search search;
  search.absent = absent;
  for (size_t first = 0; first < keys.size(); first += kSearchedAtOnce) {
    size_t count = std::min(keys.size() - first, kSearchedAtOnce);
    search.keys = &keys[first];
    search.found = found + first;
    FindPositions(search.keys, count, search.positions.data());
    std::iota(search.open.begin(), search.open.begin() + count, 0);
    std::fill_n(search.layers.begin(), count, 1U << (layers_.size() - 1));
    if (ranges_ > 0) {
      for (size_t i = 0; i < count; ++i) PrefetchFar(&LayersAt(search.positions[i]));
      for (size_t i = 0; i < count; ++i) search.layers[i] |= LayersAt(search.positions[i]);
    }
    while (count > 0) count = SearchNextLayers(search, count);
  }
}

void LayeredRows::AppendKeys(std::vector<Key>& keys) const {
  for (const Layer& layer : layers_) {
    for (const Part& part : layer) part.rows->ForEachKey([&](Key key) { keys.push_back(key); });
  }
}

}  // namespace nightjar
