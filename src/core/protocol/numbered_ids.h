// The keys of a coarse push to an embedding table, as the log names them:
//
//   an IdNumbering, a bit for each key, the keys whose bit is clear, the others' row numbers
//
// Every replica numbers its rows in the order in which they were added, and none is dropped within
// a job. So a number that a pull has found stays true, and no replica looks that key up again. A
// number takes as few bytes as the table's size allows.
#pragma once

#include "core/protocol/word_masks.h"
#include "nightjar/types.h"

namespace nightjar {

struct IdNumbering {
  uint32_t known = 0;  // The table's rows at the pull.
  uint32_t numbered = 0;
  uint64_t order = 0;  // A digest of the known rows' keys, in their order.

  size_t number_bytes() const { return (std::bit_width(known) + 7) / 8; }
  // Of the whole form, for `count` keys. The last number may be loaded as 4 bytes.
  size_t BytesFor(size_t count) const {
    return sizeof *this + MaskBytes(count) + (count - numbered) * sizeof(Key) +
           PadTo8(numbered * number_bytes() + sizeof(uint32_t));
  }
};

// Takes a section's keys in their order.
class NumberedIdsWriter {
 public:
  NumberedIdsWriter(uint32_t known, uint64_t order, size_t count, Bytes& out);

  // The next 64 keys, or all that are left. Those whose bit is set in `found` have a number.
  void Add(std::span<const Key> keys, uint64_t found, const uint32_t* numbers);
  void Finish();

 private:
  IdNumbering numbering_;
  const size_t count_;
  Bytes& out_;
  uint64_t* next_word_;
  Key* next_key_;
  Bytes numbers_;
};

struct NumberedIds : IdNumbering {
  // `bytes` must have the size for `count` keys.
  NumberedIds(ByteView bytes, size_t count);

  uint32_t NumberAt(size_t index) const {
    uint32_t number = 0;
    std::memcpy(&number, numbers + index * stride, sizeof number);
    return number & number_mask;
  }
  // Whether the mask has a bit for each number, and every number is that of a known row.
  bool IsSound() const;

  size_t count;
  std::span<const uint64_t> mask;
  std::span<const Key> keys;
  const char* numbers;
  size_t stride = number_bytes();
  uint32_t number_mask = static_cast<uint32_t>((uint64_t{1} << 8 * stride) - 1);
};

}  // namespace nightjar
