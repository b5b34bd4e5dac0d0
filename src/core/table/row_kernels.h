// Moves and adds rows that lie at scattered addresses. The other side of each call has them end to
// end. `width` counts values, and rows need only their values' alignment.
#pragma once

#include <cstdint>
#include <span>

#include "core/protocol/data_frames.h"

namespace nightjar {

// Row i starts `offset` bytes after rows[i].
struct ScatteredRows {
  std::span<char* const> rows;
  size_t offset = 0;
};

void GatherRows(ScatteredRows from, size_t width, float* to);
void GatherBytes(ScatteredRows from, size_t bytes, char* to);  // `bytes` is even.
void ScatterRows(const float* from, size_t width, ScatteredRows to);

// A row may be listed several times. Sums stop at ±`limit`, or wrap.
void AddToRows(const float* from, size_t width, float limit, ScatteredRows to);
void AddToRows(Encoding encoding, const char* integers, size_t width, ScatteredRows to);

// Between some rows of a worker's array and their values in a frame. The array holds floats under
// kBfloat16, and otherwise the encoding's own type.
void EncodeRows(const void* array, std::span<const uint32_t> rows, size_t width, Encoding encoding,
                void* encoded);
void DecodeRows(const void* encoded, size_t width, Encoding encoding,
                std::span<const uint32_t> rows, void* array);

}  // namespace nightjar
