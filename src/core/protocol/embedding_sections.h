// The values of an embedding table in frames and in the log. Most ids never get a row, so such an
// id costs a push one byte, and a reply one bit. Every part is padded to 8 bytes.
//
//   push  = EmbeddingHead, a mark for each key, a gradient for each mark that says so
//   read  = EmbeddingHead, if the table restarts in each epoch
//   reply = a bit for each key, set if it has a row, then those rows
//
// A section with no keys has none of this. A gradient under kInt8 is a bfloat16 for each bias
// value, a bfloat16 scale, and an int8 multiple of that scale for each other value, padded to 2
// bytes. Under kCoarse, pushes and rows have forms of their own: see coarse_sections.h.
#pragma once

#include "core/protocol/coarse_sections.h"
#include "core/protocol/data_frames.h"

namespace nightjar {

struct EmbeddingHead {
  uint32_t gradients = 0;
  EpochPlace place;
};
static_assert(sizeof(EmbeddingHead) == 8, "the logs of release 0.5.0 have a 64-bit count here");

inline bool ReadHasHead(const pb::MatrixSpec& matrix, uint32_t keys) {
  return matrix.restarts_each_epoch() && keys > 0;
}

inline EpochPlace PlaceOfSection(const Section& section) {
  return ByteReader(section.values).Take<EmbeddingHead>().value_or(EmbeddingHead{}).place;
}

// A mark's other bits count the key's occurrences.
constexpr uint8_t kHasGradient = 0x80;
constexpr uint8_t kMostOccurrences = kHasGradient - 1;
constexpr uint8_t kOnlyGradient = kHasGradient;  // A key that has a row needs no count.

inline size_t ReplyRowBytes(const pb::MatrixSpec& matrix, Encoding encoding) {
  return encoding == Encoding::kCoarse ? CoarseShape::Of(matrix).nibble_row_bytes()
                                       : matrix.width() * ValueBytes(encoding);
}

inline size_t GradientBytes(const pb::MatrixSpec& matrix, Encoding encoding) {
  if (encoding != Encoding::kInt8) return matrix.width() * ValueBytes(encoding);
  const size_t biases = matrix.bias_values();
  return sizeof(uint16_t) * (biases + 1 + (matrix.width() - biases + 1) / 2);
}

inline size_t EmbeddingPushBytes(const pb::MatrixSpec& matrix, const SectionHeader& section,
                                 size_t gradients) {
  if (section.count == 0) return 0;
  return sizeof(EmbeddingHead) + PadTo8(section.count) +
         gradients * GradientBytes(matrix, section.encoding);
}

// With a gradient of the longest form for every key.
inline size_t MostPushBytes(const pb::MatrixSpec& matrix, const SectionHeader& section) {
  const uint32_t keys = section.count;
  if (section.encoding != Encoding::kCoarse) return EmbeddingPushBytes(matrix, section, keys);
  return sizeof(EmbeddingHead) + CoarsePushBytes(CoarseShape::Of(matrix), keys, keys, {keys, keys});
}

// Whether every row of `row_bytes` begins with this many finite values of bfloat16.
inline bool RowsBeginFinite(ByteView rows, size_t row_bytes, size_t values) {
  constexpr uint16_t kExponent = 0x7f80;
  uint32_t carries = 0;  // Only the exponent of a value that is not finite overflows.
  for (size_t value = 0; value < values; ++value) {
    for (size_t at = value * sizeof(uint16_t); at < rows.size(); at += row_bytes) {
      uint16_t bits = 0;
      std::memcpy(&bits, rows.data() + at, sizeof bits);
      carries |= (bits & kExponent) + 0x80U;
    }
  }
  return carries < 0x8000;
}

// The parts of a parsed section that has keys, and is not coarse.
struct EmbeddingPush {
  explicit EmbeddingPush(const Section& section)
      : marks(AsSpan<uint8_t>(section.values.substr(sizeof(EmbeddingHead), section.count))),
        gradients(section.values.substr(sizeof(EmbeddingHead) + PadTo8(section.count))) {}

  std::span<const uint8_t> marks;
  ByteView gradients;
};

// Of the answer to `section` with which `reply` begins. Nothing if its mask does not suit the keys.
inline std::optional<size_t> EmbeddingReplyBytes(const pb::MatrixSpec& matrix,
                                                 const SectionHeader& section, ByteView reply) {
  if (reply.size() < MaskBytes(section.count)) return std::nullopt;
  const auto mask = AsSpan<uint64_t>(reply.substr(0, MaskBytes(section.count)));
  if (!FitsCount(mask, section.count)) return std::nullopt;
  return mask.size_bytes() + PadTo8(CountBits(mask) * ReplyRowBytes(matrix, section.encoding));
}

}  // namespace nightjar
