// Rows as snapshots and exported models store them. docs/reference/model-format.md has the layout.
#pragma once

#include <vector>

#include "core/table/weights.h"

namespace nightjar {

struct RowBlock {
  RowBatch rows;
  uint8_t content = 0;  // A Plane, or a kind of snapshot state.
  // For a writer: packs keys that ascend by PositionOf. They cannot be searched in place then.
  bool by_position = false;
};

// A block holds one row, or at most this much.
constexpr size_t kBlockBytes = size_t{256} << 10;

constexpr size_t RowsPerBlock(size_t row_bytes) {
  return std::bit_floor(std::max<size_t>(kBlockBytes / row_bytes, 1));
}

void AppendRowBlock(const RowBlock& block, Bytes& out);
// The same, but in place of the block's values it leaves room for `value_bytes`, and returns that.
char* ExtendRowBlock(const RowBlock& block, size_t value_bytes, Bytes& out);

// The size of the block that starts with these bytes, of which there must be kBlockHeaderBytes.
constexpr size_t kBlockHeaderBytes = 24;
size_t RowBlockBytes(ByteView header);

// Takes one block off untrusted, aligned bytes. The result points into them and into `keys`.
absl::StatusOr<RowBlock> TakeRowBlock(ByteReader& reader, std::vector<Key>& keys);

// Writes a row of the kValues plane as floats. `stored` has as many floats, or bfloat16.
void WidenValues(ByteView stored, std::span<float> out);

// IsValue and IsSquares, for every number.
bool AllValues(std::span<const float> numbers);
bool AllSquares(std::span<const float> numbers);

// Collects the rows that are worth storing.
class RowCollector {
 public:
  // Replaces what it holds with the rows that are not all zero; with all of them if `keep_zeros`.
  // Row i's key is keys[i], or `first` + i if there are no `keys`.
  RowBatch Collect(MatrixId matrix, ByteView rows, size_t row_bytes, Key first,
                   const Key* keys = nullptr, bool keep_zeros = false);

 private:
  std::vector<Key> keys_;
  Bytes values_;
};

}  // namespace nightjar
