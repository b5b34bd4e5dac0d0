// The inner loops of FoldedColumns. A strip is kGridBlock floats, and starts on a cache line.
#pragma once

#include <cstdint>

#include "learn/models/deep/grid.h"

namespace nightjar {

// Each row uses one strip for each column: number places[column * step + row] - first_place.
struct StripUses {
  size_t rows = 0;
  size_t columns = 0;
  const uint32_t* places = nullptr;
  size_t step = 0;
  size_t first_place = 0;
  float* strips = nullptr;
};

// Sets each row of `out` to that of `start` plus the strips that it uses.
void AddStripsToRows(const StripUses& uses, GridView start, float* out, size_t out_step);
// Adds each of `rows` to the strips that it uses.
void AddRowsToStrips(const StripUses& uses, GridView rows);

}  // namespace nightjar
