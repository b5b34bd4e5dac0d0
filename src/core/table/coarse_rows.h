// Rounds an embedding table's rows to the forms of coarse_sections.h, and widens them again.
#pragma once

#include "core/protocol/coarse_sections.h"

namespace nightjar {

constexpr size_t kCoarseBatch = 64;

// Writes at most that many nibble rows, end to end. `rows` point to floats, or to bfloat16 values.
void EncodeNibbleRows(CoarseShape shape, std::span<char* const> rows, bool bfloat16, char* out);
// Writes the floats of nibble rows end to end.
void DecodeNibbleRows(CoarseShape shape, std::span<char* const> rows, float* out);

// A sign row's scale if its gradient must travel as nibbles.
constexpr uint8_t kIsLarge = SignCoding::kScaleRanks + 1;

// Decides what is small among a push's gradients, which lie end to end: the smallest, as far as
// they hold a fixed share of all squares. That depends on no unit, label or rate of clicks. The
// rotation is drawn from the gradients' own bits.
SignCoding ChooseCoding(CoarseShape shape, std::span<const float> gradients);
// Writes a sign row for each gradient. One whose scale is beyond its byte's range is large.
void EncodeSignRows(CoarseShape shape, SignCoding coding, std::span<const float> gradients,
                    uint8_t* out);

}  // namespace nightjar
