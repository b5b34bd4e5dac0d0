// Finds the rows of an embedding table in a version's own parts, and in those of its bases.
#pragma once

#include "learn/models/sorted_rows.h"

namespace nightjar {

// Any number of threads may share one.
class LayeredRows {
 public:
  struct Part {
    const SortedRows* rows;
    const SortedRows* removed;  // Null unless the part holds only changes to the next layer.
  };
  using Layer = std::vector<Part>;  // By shard.
  static constexpr size_t kMostLayers = 32;

  LayeredRows() = default;
  // The newest layer comes first, and the last has no changes. The parts must outlive this.
  explicit LayeredRows(std::vector<Layer> layers);

  // Gives `absent` for a key without a row.
  void Find(std::span<const Key> keys, const float* absent, const float** found) const;
  // Those of every layer, so some may repeat or have been removed.
  void AppendKeys(std::vector<Key>& keys) const;

 private:
  struct Search;

  uint32_t& LayersAt(uint64_t position) const {
    return layers_at_.data<uint32_t>()[static_cast<size_t>(__uint128_t{position} * ranges_ >> 64)];
  }
  size_t SearchNextLayers(Search& search, size_t count) const;

  std::vector<Layer> layers_;
  // For each of so many equal ranges of positions, a bit for each layer that may decide a key
  // there. So a search passes over nearly all the deltas that lack its key. Absent if there is one
  // layer.
  uint64_t ranges_ = 0;
  ZeroedMemory layers_at_;
};

}  // namespace nightjar
