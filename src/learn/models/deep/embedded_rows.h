// Between the rows of the embedding matrix and a network's inputs.
#pragma once

#include <span>

#include "learn/models/deep/feature_lister.h"
#include "learn/models/deep/grid.h"

namespace nightjar {

// A few rows of input. An id is the place of a feature's row in `values`: its linear weight, and
// then its embedding.
struct EmbeddedRows {
  size_t first_row = 0;  // As `items` number the rows.
  size_t rows = 0;
  size_t columns = 0;
  const uint32_t* ids = nullptr;  // Of a column's own feature, at column * column_step + row.
  size_t column_step = 0;
  std::span<const ItemUse> items;
  const uint32_t* item_ids = nullptr;
  size_t width = 0;  // Of an embedding.
  float* values = nullptr;

  // The rows from its own number `first` on, and at most `count` of them.
  EmbeddedRows Part(size_t first, size_t count) const;
};

// Writes the network's inputs, and each row's sum of linear weights.
void GatherEmbeddings(const EmbeddedRows& embedded, Grid& inputs, float* margins);

// Turns the derivatives by those into gradients. Ids below `repeated` add theirs to
// their rows of `sums`. Each other id occurs once, so its gradient replaces its row of `values`.
void ScatterSlopes(const EmbeddedRows& embedded, GridView input_slopes, const float* margin_slopes,
                   uint32_t repeated, float* sums);

}  // namespace nightjar
