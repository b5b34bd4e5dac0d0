// Rows that a table finds through an index, as the log names them:
//
//   a NumberingHeader, the keys of the rows that the section adds, then each row's 32-bit number
//
// Every replica numbers its rows in the order in which they were added. So the primary looks each
// key up once, and no replica needs an index to apply the log.
#pragma once

#include "base/bytes.h"
#include "nightjar/types.h"

namespace nightjar {

struct NumberingHeader {
  uint32_t known = 0;  // Rows before this section.
  uint32_t added = 0;
  uint64_t order = 0;  // A digest of the known rows' keys, in their order.
};

inline size_t NumberedRowsBytes(const NumberingHeader& header, size_t count) {
  return sizeof header + size_t{header.added} * sizeof(Key) + count * sizeof(uint32_t);
}

struct NumberedRows : NumberingHeader {
  // `bytes` must have the size above.
  explicit NumberedRows(ByteView bytes)
      : NumberingHeader(AsSpan<NumberingHeader>(bytes).front()),
        keys(AsSpan<Key>(bytes.substr(sizeof(NumberingHeader))).first(added)),
        numbers(AsSpan<uint32_t>(bytes.substr(sizeof(NumberingHeader) + keys.size_bytes()))) {}

  std::span<const Key> keys;
  std::span<const uint32_t> numbers;
};

}  // namespace nightjar
