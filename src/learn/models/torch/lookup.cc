#include "learn/models/torch/lookup.h"

#include <algorithm>

#include "base/vectorize.h"

namespace nightjar {
namespace {

// Calls `move(place in the tensor, place in the rows)` for each value of each use. Runs of a fixed
// length become single instructions, where a loop over a width of 16 would be mostly overhead.
[[gnu::always_inline]] inline void ForEachUsedValue(const EmbeddingLookup& lookup,
                                                    const float* rows, auto move) {
  constexpr size_t kRun = 16;
  constexpr size_t kUsesAhead = 48;
  const size_t width = lookup.width;
  const std::span<const uint32_t> ids = lookup.ids;
  const std::span<const uint32_t> slots = lookup.slots;
  for (size_t use = 0; use < ids.size(); ++use) {
    __builtin_prefetch(rows + ids[std::min(use + kUsesAhead, ids.size() - 1)] * width);
    const size_t slot = (slots.empty() ? use : slots[use]) * width;
    const size_t row = ids[use] * width;
    size_t done = 0;
    for (; done + kRun <= width; done += kRun) {
#pragma omp simd simdlen(16)
      for (size_t i = 0; i < kRun; ++i) move(slot + done + i, row + done + i);
    }
    for (; done < width; ++done) move(slot + done, row + done);
  }
}

NJ_VECTORIZED void SumIntoFloats(const EmbeddingLookup& lookup, const float* rows, float* tensor) {
  ForEachUsedValue(lookup, rows, [=](size_t to, size_t from) { tensor[to] += rows[from]; });
}

NJ_VECTORIZED void SumFromFloats(const EmbeddingLookup& lookup, const float* tensor, float* rows) {
  ForEachUsedValue(lookup, rows, [=](size_t from, size_t to) { rows[to] += tensor[from]; });
}

}  // namespace

void GatherRows(const EmbeddingLookup& lookup, const float* rows, float* tensor) {
  std::fill_n(tensor, lookup.slot_count * lookup.width, 0.0F);
  SumIntoFloats(lookup, rows, tensor);
}

void AddToRows(const EmbeddingLookup& lookup, const float* tensor, float* rows) {
  SumFromFloats(lookup, tensor, rows);
}

}  // namespace nightjar
