// Skewed input names its frequent keys many times in a step. Each such key travels once: the worker
// sums what is pushed to it, and copies what is pulled.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/protocol/data_frames.h"

namespace nightjar {

struct DistinctKeys {
  std::vector<Key> keys;      // In the order in which they first appear.
  std::vector<uint32_t> ids;  // For each given key, its index in `keys`.
};

// Nothing unless that leaves at most half of the keys. So a frame never grows, even though a sum
// may need twice the bits of its terms.
std::optional<DistinctKeys> MergeRepeats(std::span<const Key> keys);
// Nothing if no key repeats.
std::optional<DistinctKeys> MergeAllRepeats(std::span<const Key> keys);

// `values` has a row for each of `ids`. Returns a row for each distinct key. Floats must be finite.
std::vector<float> SumRepeats(std::span<const uint32_t> ids, size_t distinct,
                              std::span<const float> values);
std::vector<int64_t> SumRepeats(std::span<const uint32_t> ids, size_t distinct,
                                std::span<const int64_t> values);

}  // namespace nightjar
