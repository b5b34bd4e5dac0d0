// An embedding table's values under Encoding::kCoarse, which is for rare ids. Every value but a
// bias becomes a small multiple of its row's scale. See journal/bytes-of-a-row.md.
//
//   nibble row = a bfloat16 for each bias and for the scale, then 4 bits for each other value
//   sign row   = a bfloat16 for each bias, a byte for the scale, then a bit for each other value
//   push       = EmbeddingHead, CoarseHead, two masks, marks, sign rows, nibble rows
//
// A reply has nibble rows. A push has them for its large gradients, and sign rows for the others.
// Its first mask tells which keys have a mark. The others have a gradient and count nothing, as is
// usual for a key with a row. Its second mask tells which keys have a large gradient.
//
// Values come in whole runs of 16. In a run's 8 bytes of nibbles, the low halves are the first 8
// values, and n stands for 2n - 15.
//
// An id's gradients are much alike, so their own signs would err in the same way each time. A sign
// row therefore has the signs of a rotated run: some values are negated, as drawn for each push,
// and Hadamard's matrix mixes all 16. A set bit stands for -1, and a clear one for 1.
#pragma once

#include "core/protocol/shape.pb.h"
#include "core/protocol/word_masks.h"

namespace nightjar {

struct CoarseShape {
  static constexpr size_t kRun = 16;

  static CoarseShape Of(const pb::MatrixSpec& matrix) {
    return {matrix.bias_values(), matrix.width() - matrix.bias_values()};
  }
  bool operator==(const CoarseShape&) const = default;

  constexpr size_t width() const { return biases + others; }
  constexpr size_t runs() const { return (others + kRun - 1) / kRun; }
  constexpr size_t nibble_row_bytes() const { return 2 * (biases + 1) + runs() * kRun / 2; }
  constexpr size_t scale_offset() const { return 2 * biases; }
  constexpr size_t sign_row_bytes() const { return 2 * biases + 1 + runs() * kRun / 8; }

  size_t biases = 0;
  size_t others = 0;
};

// A deep model's usual row. Loops are compiled a second time for it, with constant sizes.
constexpr CoarseShape kUsualShape{1, 16};

// That matrix's entry for a bit of a sign row and a value of the run.
constexpr int HadamardEntry(uint32_t bit, uint32_t value) {
  return std::popcount((bit % 4 * 4 + bit / 4) & value) % 2 == 0 ? 1 : -1;
}

// What all sign rows of a push share.
//
// A scale's rank is a float's exponent and the 3 bits after it. A sign row's byte holds the rank
// less its push's floor, or 0 for a scale of 0.
struct SignCoding {
  static constexpr int kRankShift = 20;
  static constexpr uint32_t kFiniteRanks = 0x7f800000 >> kRankShift;
  static constexpr uint32_t kScaleRanks = 254;

  uint32_t scale_floor = 0;
  uint32_t negated = 0;  // A bit for each value of a run.
};

struct CoarseHead {
  uint32_t marks = 0;
  uint32_t large = 0;  // Of EmbeddingHead::gradients.
  SignCoding coding;
};

// Of all that follows the EmbeddingHead.
inline size_t CoarsePushBytes(CoarseShape shape, size_t keys, size_t gradients,
                              const CoarseHead& head) {
  return sizeof head + 2 * MaskBytes(keys) + PadTo8(head.marks) +
         PadTo8((gradients - head.large) * shape.sign_row_bytes()) +
         PadTo8(head.large * shape.nibble_row_bytes());
}

}  // namespace nightjar
