#include "learn/models/deep/embedded_rows.h"

#include <utility>

#include "base/prefetch.h"
#include "base/vectorize.h"

namespace nightjar {
namespace {

// With a constant width, an embedding's loop is a single vector or two.
constexpr size_t kUsualEmbeddingWidth = 16;

// A row spans cache lines, and the processor waits for only a few such loads at a time.
[[gnu::always_inline]] inline void PrefetchEmbedding(const float* row, size_t width) {
  for (size_t at = 0; at < width; at += kGridLanes) __builtin_prefetch(row + at);
  __builtin_prefetch(row + width);
}

[[gnu::always_inline]] inline size_t RowsAhead(const EmbeddedRows& e) {
  constexpr size_t kEmbeddingsAhead = 64;
  return kEmbeddingsAhead / (e.columns + 1) + 1;
}

[[gnu::always_inline]] inline uint32_t LaterItem(const EmbeddedRows& e, const uint32_t* id) {
  constexpr size_t kItemsAhead = 24;
  return e.item_ids[std::min(id - e.item_ids + kItemsAhead, e.items.size() - 1)];
}

// An embedding is too short for a vectorized loop with its prologue, or for a call of memcpy. So it
// is cut into pieces whose lengths are constants once `visit` is inlined.
[[gnu::always_inline]] inline void ForEachPiece(size_t width, auto visit) {
  size_t at = 0;
  for (; at + kGridLanes <= width; at += kGridLanes) visit(at, kGridLanes);
#pragma GCC unroll 4
  for (size_t length = kGridLanes / 2; length > 0; length /= 2) {
    if ((width & length) != 0) visit(std::exchange(at, at + length), length);
  }
}

[[gnu::always_inline]] inline void GatherOfWidth(size_t width, const EmbeddedRows e, Grid& inputs,
                                                 float* margins) {
  const size_t ahead = RowsAhead(e);
  for (size_t row = 0; row < e.rows; ++row) {
    float* const first = inputs.row(row);
    const size_t next = std::min(row + ahead, e.rows - 1);
    // Each column's ids are a stream, and there are more than the processor can follow.
    for (size_t column = row % kGridLanes; column < e.columns; column += kGridLanes) {
      Prefetch(e.ids + column * e.column_step + row, 2 * kGridLanes);
    }
    float margin = 0;
    for (size_t column = 0; column < e.columns; ++column) {
      const uint32_t* ids = e.ids + column * e.column_step;
      PrefetchEmbedding(e.values + ids[next] * (1 + width), width);
      const float* from = e.values + ids[row] * (1 + width);
      margin += from[0];
      ForEachPiece(
          width, [&](size_t at, size_t length) __attribute__((always_inline)) {
            __builtin_memcpy(first + column * width + at, from + 1 + at, length * sizeof(float));
          });
    }
    margins[row] = margin;
  }
  for (const uint32_t* id = e.item_ids; const ItemUse use : e.items) {
    PrefetchEmbedding(e.values + LaterItem(e, id) * (1 + width), width);
    const float* from = e.values + *id++ * (1 + width);
    float* to = inputs.row(use.row - e.first_row) + use.column * width;
    margins[use.row - e.first_row] += use.share * from[0];
#pragma omp simd
    for (size_t i = 0; i < width; ++i) to[i] += use.share * from[1 + i];
  }
}

[[gnu::always_inline]] inline void ScatterOfWidth(size_t width, const EmbeddedRows e,
                                                  const GridView input_slopes,
                                                  const float* margin_slopes, uint32_t repeated,
                                                  float* sums) {
  // Whether an id repeats cannot be foreseen, so nothing branches on it.
  float* const targets[2] = {e.values, sums};
  const auto add = [&](uint32_t id, size_t row, size_t column, float share)
      __attribute__((always_inline)) {
    const int repeats = id < repeated;
    const auto kept = static_cast<float>(repeats);
    const float* from = input_slopes.row(row) + column * width;
    float* to = targets[repeats] + id * (1 + width);
    to[0] = kept * to[0] + share * margin_slopes[row];
    ForEachPiece(
        width, [&](size_t at, size_t length) __attribute__((always_inline)) {
#pragma omp simd
          for (size_t i = 0; i < length; ++i)
            to[1 + at + i] = kept * to[1 + at + i] + share * from[at + i];
        });
  };
  const size_t ahead = RowsAhead(e);
  for (size_t row = 0; row < e.rows; ++row) {
    const size_t next = std::min(row + ahead, e.rows - 1);
    for (size_t column = 0; column < e.columns; ++column) {
      const uint32_t* ids = e.ids + column * e.column_step;
      PrefetchEmbedding(targets[int{ids[next] < repeated}] + ids[next] * (1 + width), width);
      add(ids[row], row, column, 1);
    }
  }
  for (const uint32_t* id = e.item_ids; const ItemUse use : e.items) {
    const uint32_t later = LaterItem(e, id);
    PrefetchEmbedding(targets[int{later < repeated}] + later * (1 + width), width);
    add(*id++, use.row - e.first_row, use.column, use.share);
  }
}

}  // namespace

EmbeddedRows EmbeddedRows::Part(size_t first, size_t count) const {
  EmbeddedRows part = *this;
  part.first_row += first;
  part.rows = std::min(count, rows - first);
  part.ids += first;
  part.items = UsesOfRows(items, part.first_row, part.rows);
  part.item_ids += part.items.data() - items.data();
  return part;
}

NJ_VECTORIZED void GatherEmbeddings(const EmbeddedRows& embedded, Grid& inputs, float* margins) {
  if (embedded.width == kUsualEmbeddingWidth) {
    return GatherOfWidth(kUsualEmbeddingWidth, embedded, inputs, margins);
  }
  GatherOfWidth(embedded.width, embedded, inputs, margins);
}

NJ_VECTORIZED void ScatterSlopes(const EmbeddedRows& embedded, GridView input_slopes,
                                 const float* margin_slopes, uint32_t repeated, float* sums) {
  if (embedded.width == kUsualEmbeddingWidth) {
    return ScatterOfWidth(kUsualEmbeddingWidth, embedded, input_slopes, margin_slopes, repeated,
                          sums);
  }
  ScatterOfWidth(embedded.width, embedded, input_slopes, margin_slopes, repeated, sums);
}

}  // namespace nightjar
