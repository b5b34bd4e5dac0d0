#include "learn/models/deep/embedded_rows.h"

#include "base/vectorize.h"

namespace nightjar {
namespace {

// With a constant width, an embedding's loop is a single vector or two.
constexpr size_t kUsualEmbeddingWidth = 16;

// A row spans two cache lines, and the processor waits for only a few such loads at a time.
[[gnu::always_inline]] inline void PrefetchEmbedding(const float* row, size_t width) {
  __builtin_prefetch(row);
  __builtin_prefetch(row + width);
}

[[gnu::always_inline]] inline void GatherOfWidth(size_t width, const EmbeddedRows e, Grid& inputs,
                                                 float* margins) {
  for (size_t row = 0; row < e.rows; ++row) {
    float* const first = inputs.row(row);
    const size_t next = row + 1 < e.rows ? row + 1 : row;
    float margin = 0;
    for (size_t column = 0; column < e.columns; ++column) {
      const uint32_t* ids = e.ids + column * e.column_step;
      PrefetchEmbedding(e.values + ids[next] * (1 + width), width);
      const float* from = e.values + ids[row] * (1 + width);
      margin += from[0];
      __builtin_memcpy(first + column * width, from + 1, width * sizeof(float));
    }
    margins[row] = margin;
  }
  for (const uint32_t* id = e.item_ids; const ItemUse use : e.items) {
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
#pragma omp simd
    for (size_t i = 0; i < width; ++i) to[1 + i] = kept * to[1 + i] + share * from[i];
  };
  for (size_t row = 0; row < e.rows; ++row) {
    const size_t next = row + 1 < e.rows ? row + 1 : row;
    for (size_t column = 0; column < e.columns; ++column) {
      const uint32_t* ids = e.ids + column * e.column_step;
      PrefetchEmbedding(targets[int{ids[next] < repeated}] + ids[next] * (1 + width), width);
      add(ids[row], row, column, 1);
    }
  }
  for (const uint32_t* id = e.item_ids; const ItemUse use : e.items) {
    add(*id++, use.row - e.first_row, use.column, use.share);
  }
}

}  // namespace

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
