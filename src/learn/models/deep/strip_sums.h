// The inner loops of FoldedColumns. A strip is kGridBlock words, and starts on a cache line.
//
// A word is a float, or two halves, which are whole numbers of 16 bits. The low halves of a strip
// are its first kGridBlock units, and the high ones the next.
#pragma once

#include <cstdint>

#include "learn/models/deep/grid.h"

namespace nightjar {

enum class StripWords : bool { kFloats, kHalves };

constexpr size_t UnitsOfStrip(StripWords words) {
  return words == StripWords::kHalves ? 2 * kGridBlock : kGridBlock;
}

// Each row uses one strip for each column: number places[column * step + row] - first_place.
struct StripUses {
  StripWords words = StripWords::kFloats;
  size_t rows = 0;
  size_t columns = 0;
  const uint32_t* places = nullptr;
  size_t step = 0;
  size_t first_place = 0;
  float* strips = nullptr;
  float* row_strips = nullptr;  // Each row's own.
};

// Sets each row's strip to the sum of those that it uses, or adds that sum to it.
void AddStripsToRows(const StripUses& uses, bool adds);
// Adds each row's strip to those that it uses.
void AddRowsToStrips(const StripUses& uses);

// Rounds values times `factor` to halves, and joins each row's first columns with its last ones, or
// the first rows with the last ones. The low halves are the first `words` values, and missing high
// ones are zeros. It writes whole vectors, to rows `step` apart, which may be the given ones.
enum class Along : bool { kColumns, kRows };
void JoinHalves(GridView values, Along along, size_t words, float factor, float* out, size_t step);
// For the first half of `count` strips, rounded up: joins each unit of one with that of its partner
// in the second half, as JoinHalves does along rows. One more strip than `count` must be readable.
void JoinStrips(const float* strips, size_t count, float* out);
// Writes the units of strips, plus `start`, to rows that lie `step` apart. Halves count `scale`
// times, and the high ones are left out unless `strips.columns` reaches them.
void WidenStrips(StripWords words, GridView strips, float scale, const float* start, float* out,
                 size_t step);

// The scale of slopes is known only once all rows have been seen. Until then each half holds a
// bfloat16. Adds each unit's magnitudes to `sizes`.
void HoldSlopes(GridView slopes, float* strips, float* sizes);
// Turns held slopes into halves, of their dithered products with `factor`.
void RoundHeldSlopes(float* strips, size_t count, float factor);

// The greatest Euclidean length of a row, or of a column. NaN counts as the greatest.
float LongestRow(GridView rows);
float LongestColumn(GridView rows);

}  // namespace nightjar
