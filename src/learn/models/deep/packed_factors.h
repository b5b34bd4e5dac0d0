// Factors in bfloat16 and in bytes, for processors that have AMX.
//
// A word of a packed factor holds two values that follow each other along the depth. So a left
// factor has rows × depth / 2 words, and a right one depth / 2 × columns. Packing fills whole
// blocks, with zeros beyond the depth, and lays squares of 16 × 16 words end to end in the order in
// which a product reads them. A factor of bytes has four values in a word, and counts half its
// depth.
#pragma once

#include "learn/models/deep/multiply.h"

#if defined(__x86_64__)
#define NJ_BFLOAT16 [[gnu::target("avx512f,avx512bw,avx512bf16,amx-tile,amx-bf16,amx-int8")]]

namespace nightjar {

constexpr size_t kSquareWords = kGridLanes * kGridLanes;
constexpr size_t kBlockWords = 2 * kSquareWords;

// Where a factor's block of 32 places, by 32 of the depth, begins. It is two squares, of 16 places
// each.
inline size_t BlockStart(const Factor& factor, size_t place, size_t depth = 0) {
  return (place * factor.room + depth * kGridBlock) / 2;
}

// These are for Multiplier's pack_right and pack_left.
NJ_BFLOAT16 void PackRightPairs(ListedRows matrix, Turned turned, Factor& right);
void PackLeftPairs(GridView matrix, Factor& left, Factor* pile);
NJ_BFLOAT16 void PackRightBytes(ListedRows matrix, Turned /*always*/, Factor& right);
NJ_BFLOAT16 void PackLeftBytes(GridView matrix, Factor& left, Factor* pile);

}  // namespace nightjar
#endif
