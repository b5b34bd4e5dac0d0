// A dense matrix's rows at two bytes each, in frames and in the log:
//
//   a 32-bit count for each region of 65,536 rows, then each row's low 16 bits, region by region
//
// Within a region they are in any order. So packing is one pass of a counting sort, and a server
// still walks its table from end to end.
#pragma once

#include "core/protocol/data_frames.h"

namespace nightjar {

constexpr int kRegionBits = 16;
// With fewer rows to a region, packing saves too little.
constexpr size_t kLeastRowsInRegion = 4;

// The same for every shard.
inline size_t RegionsOf(const ShardMap& map, const pb::MatrixSpec& matrix) {
  return (map.MostRowsInAShard(matrix) >> kRegionBits) + 1;
}
inline size_t RegionsOf(const pb::JobShape& job, MatrixId matrix) {
  return RegionsOf(ShardMap(job), job.matrices(static_cast<int>(matrix)));
}

inline size_t PackedRowsBytes(size_t regions, size_t rows) {
  return PadTo8(regions * sizeof(uint32_t)) + PadTo8(rows * sizeof(uint16_t));
}

struct PackedRows {
  // `bytes` must have the size above.
  PackedRows(ByteView bytes, size_t regions, size_t rows)
      : counts(AsSpan<uint32_t>(bytes).first(regions)),
        lows(AsSpan<uint16_t>(bytes.substr(PadTo8(regions * sizeof(uint32_t)))).first(rows)) {}

  std::span<const uint32_t> counts;
  std::span<const uint16_t> lows;
};

// Writes the whole rows of one region.
void WidenRows(size_t region, std::span<const uint16_t> lows, uint32_t* rows);

class RowUnpacker {
 public:
  // Gives the sections that have packed rows their `keys`, which last until the next call. False if
  // their counts do not add up, or if a section's keys have yet to be recalled.
  bool Unpack(const pb::JobShape& job, std::span<Section> sections);

 private:
  Bytes rows_;
};

}  // namespace nightjar
