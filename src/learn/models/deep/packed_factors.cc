#include "learn/models/deep/packed_factors.h"

#if defined(__x86_64__)
#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstdint>

namespace nightjar {
namespace {

void ShapeFactor(Factor& factor, size_t places, size_t depth) {
  factor.places = places;
  factor.depth = depth;
  factor.room = PadTo(kGridBlock, depth);
  factor.packed.Reshape(places, factor.room / 2);
}

// Four perfect shuffles of 16 × 16 words transpose them.
NJ_BFLOAT16 inline void TransposeWords(__m512 (&rows)[kGridLanes]) {
  const __m512i low = _mm512_set_epi32(23, 7, 22, 6, 21, 5, 20, 4, 19, 3, 18, 2, 17, 1, 16, 0);
  const __m512i high =
      _mm512_set_epi32(31, 15, 30, 14, 29, 13, 28, 12, 27, 11, 26, 10, 25, 9, 24, 8);
#pragma GCC unroll 4
  for (int round = 0; round < 4; ++round) {
    __m512 mixed[kGridLanes];
#pragma GCC unroll 16
    for (size_t i = 0; i < kGridLanes; ++i) {
      mixed[i] = _mm512_permutex2var_ps(rows[i / 2], i % 2 == 0 ? low : high, rows[i / 2 + 8]);
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kGridLanes; ++i) rows[i] = mixed[i];
  }
}

// Rounds a block of a matrix, with zeros beyond the rows and columns that are left of it. Each row
// becomes a line of 16 words, which is how a left factor has it.
NJ_BFLOAT16 inline void RoundBlock(auto row_at, size_t rows, size_t columns, float* to) {
  rows = std::min(rows, kGridBlock);
  const uint64_t within = (uint64_t{1} << std::min(columns, kGridBlock)) - 1;
#pragma GCC unroll 4
  for (size_t row = 0; row < rows; ++row) {
    const float* from = row_at(row);
    const __m512 low = _mm512_maskz_loadu_ps(within, from);
    const __m512 high = _mm512_maskz_loadu_ps(within >> kGridLanes, from + kGridLanes);
    _mm512_store_ps(to + row * kGridLanes,
                    reinterpret_cast<__m512>(_mm512_cvtne2ps_pbh(high, low)));
  }
  std::fill(to + rows * kGridLanes, to + kBlockWords, 0.0F);
}

// These three turn a rounded block into that of a right factor, of a turned right factor, and of a
// turned left one. Unpacking two lines pairs the columns 0-3, 8-11 and so on, or 4-7, 12-15.
NJ_BFLOAT16 void PairRows(const float* rounded, float* to) {
  const __m512i first = _mm512_set_epi64(11, 10, 3, 2, 9, 8, 1, 0);
  const __m512i second = _mm512_set_epi64(15, 14, 7, 6, 13, 12, 5, 4);
  for (size_t pair = 0; pair < kGridLanes; ++pair, to += kGridLanes) {
    const __m512i upper = _mm512_load_si512(rounded + 2 * pair * kGridLanes);
    const __m512i lower = _mm512_load_si512(rounded + (2 * pair + 1) * kGridLanes);
    const __m512i low = _mm512_unpacklo_epi16(upper, lower);
    const __m512i high = _mm512_unpackhi_epi16(upper, lower);
    _mm512_store_si512(to, _mm512_permutex2var_epi64(low, first, high));
    _mm512_store_si512(to + kSquareWords, _mm512_permutex2var_epi64(low, second, high));
  }
}

NJ_BFLOAT16 void TurnSquares(const float* rounded, float* to) {
  for (const size_t half : {size_t{0}, kSquareWords}) {
    __m512 square[kGridLanes];
#pragma GCC unroll 16
    for (size_t i = 0; i < kGridLanes; ++i)
      square[i] = _mm512_load_ps(rounded + half + i * kGridLanes);
    TransposeWords(square);
#pragma GCC unroll 16
    for (size_t i = 0; i < kGridLanes; ++i) _mm512_store_ps(to + half + i * kGridLanes, square[i]);
  }
}

NJ_BFLOAT16 void PairRowsAndTurn(const float* rounded, float* to) {
#pragma GCC unroll 2
  for (size_t half = 0; half < 2; ++half) {
    __m512 square[kGridLanes];
#pragma GCC unroll 16
    for (size_t pair = 0; pair < kGridLanes; ++pair) {
      const __m512i upper = _mm512_load_si512(rounded + 2 * pair * kGridLanes);
      const __m512i lower = _mm512_load_si512(rounded + (2 * pair + 1) * kGridLanes);
      square[pair] = _mm512_castsi512_ps(half == 0 ? _mm512_unpacklo_epi16(upper, lower)
                                                   : _mm512_unpackhi_epi16(upper, lower));
    }
    TransposeWords(square);
#pragma GCC unroll 16
    for (size_t i = 0; i < kGridLanes; ++i) {
      _mm512_store_ps(to + (i / 4 * 8 + half * 4 + i % 4) * kGridLanes, square[i]);
    }
  }
}

// Rounds up to 32 rows from `row` on, into blocks that lie `step` apart.
NJ_BFLOAT16 void RoundAndPile(GridView matrix, size_t row, float* rounded, size_t step,
                              Factor* pile) {
  if (pile != nullptr) {
    pile->places = matrix.columns;
    pile->packed.Reshape(pile->places, pile->room / 2);
  }
  for (size_t column = 0; column < matrix.columns; column += kGridBlock, rounded += step) {
    RoundBlock([=](size_t i) { return matrix.row(row + i) + column; }, matrix.rows - row,
               matrix.columns - column, rounded);
    if (pile == nullptr) continue;
    (pile->turned == Turned::kYes ? PairRowsAndTurn : PairRows)(
        rounded, pile->packed.row(0) + BlockStart(*pile, column, pile->depth));
  }
  if (pile != nullptr) pile->depth += kGridBlock;
}

constexpr size_t kLineValues = 4 * kGridLanes;

// The values of one line of bytes, with zeros beyond `count`. Masks would take as long as the rest.
NJ_BFLOAT16 [[gnu::always_inline]] inline void LoadLineValues(const float* from, size_t count,
                                                              __m512 (&values)[4]) {
  if (count >= kLineValues) [[likely]] {
    for (size_t i = 0; i < 4; ++i) values[i] = _mm512_loadu_ps(from + i * kGridLanes);
    return;
  }
  const uint64_t within = (uint64_t{1} << count) - 1;
  for (size_t i = 0; i < 4; ++i)
    values[i] = _mm512_maskz_loadu_ps(within >> i * kGridLanes, from + i * kGridLanes);
}

// Full masks, here and below, keep GCC 12 from warning of an uninitialized value in its own header.
NJ_BFLOAT16 [[gnu::always_inline]] inline int32_t LargestWord(__m512i words) {
  words = _mm512_maskz_max_epi32(0xffff, words, _mm512_maskz_alignr_epi32(0xffff, words, words, 8));
  words = _mm512_maskz_max_epi32(0xffff, words, _mm512_maskz_alignr_epi32(0xffff, words, words, 4));
  words = _mm512_maskz_max_epi32(0xffff, words, _mm512_maskz_alignr_epi32(0xffff, words, words, 2));
  words = _mm512_maskz_max_epi32(0xffff, words, _mm512_maskz_alignr_epi32(0xffff, words, words, 1));
  return _mm512_cvtsi512_si32(words);
}

// Rounds up to 32 rows, which become the places from `place` on, to multiples of a scale for each.
// That shuffles the words of a line, alike for both factors.
NJ_BFLOAT16 inline void RoundToBytes(auto row_at, size_t rows, size_t columns, Factor& factor,
                                     size_t place) {
  constexpr float kSmallestScale = 1e-30F;  // Its inverse is finite.
  __m512 values[4];
  rows = std::min(rows, kGridBlock);
  factor.scales.resize(PadTo(kGridBlock, factor.places));
  float* const scales = &factor.scales[place];
  for (size_t row = 0; row < kGridBlock; ++row) {
    __m512i largest = _mm512_setzero_si512();  // Magnitudes rank like their bits, and NaN highest.
    for (size_t column = 0; row < rows && column < columns; column += kLineValues) {
      LoadLineValues(row_at(row) + column, columns - column, values);
      for (const __m512 some : values)
        largest = _mm512_maskz_max_epi32(0xffff, largest, _mm512_castps_si512(_mm512_abs_ps(some)));
    }
    scales[row] = std::bit_cast<float>(LargestWord(largest)) * (1.0F / 127);
  }
  for (size_t row = 0; row < kGridBlock; ++row) {
    const float* const from = row_at(std::min(row, rows - 1));  // The rest have a scale of 0.
    const __m512 inverse = _mm512_set1_ps(1 / (scales[row] + kSmallestScale));
    float* to = factor.packed.row(0) + BlockStart(factor, place) + row * kGridLanes;
    for (size_t column = 0; column < columns; column += kLineValues, to += kBlockWords) {
      LoadLineValues(from + column, columns - column, values);
      __m512i whole[4];
      for (size_t i = 0; i < 4; ++i)
        whole[i] = _mm512_maskz_cvtps_epi32(0xffff, inverse * values[i]);
      _mm512_store_si512(to, _mm512_packs_epi16(_mm512_packs_epi32(whole[0], whole[1]),
                                                _mm512_packs_epi32(whole[2], whole[3])));
    }
  }
}

}  // namespace

NJ_BFLOAT16 void PackRightPairs(ListedRows matrix, Turned turned, Factor& right) {
  const size_t rows = matrix.rows.size();
  const bool turns = turned == Turned::kYes;
  ShapeFactor(right, turns ? rows : matrix.columns, turns ? matrix.columns : rows);
  for (size_t row = 0; row < rows; row += kGridBlock) {
    for (size_t column = 0; column < matrix.columns; column += kGridBlock) {
      alignas(64) float rounded[kBlockWords];
      RoundBlock([&](size_t i) { return matrix.rows[row + i] + column; }, rows - row,
                 matrix.columns - column, rounded);
      if (turns) {
        TurnSquares(rounded, right.packed.row(0) + BlockStart(right, row, column));
      } else {
        PairRows(rounded, right.packed.row(0) + BlockStart(right, column, row));
      }
    }
  }
}

void PackLeftPairs(GridView matrix, Factor& left, Factor* pile) {
  ShapeFactor(left, matrix.rows, matrix.columns);
  for (size_t row = 0; row < matrix.rows; row += kGridBlock) {
    RoundAndPile(matrix, row, left.packed.row(0) + BlockStart(left, row), kBlockWords, pile);
  }
}

NJ_BFLOAT16 void PackRightBytes(ListedRows matrix, Turned /*always*/, Factor& right) {
  ShapeFactor(right, matrix.rows.size(), (matrix.columns + 1) / 2);
  for (size_t row = 0; row < right.places; row += kGridBlock) {
    RoundToBytes([=](size_t i) { return matrix.rows[row + i]; }, right.places - row, matrix.columns,
                 right, row);
    for (size_t depth = 0; depth < right.depth; depth += kGridBlock) {
      float* const block = right.packed.row(0) + BlockStart(right, row, depth);
      TurnSquares(block, block);
    }
  }
}

NJ_BFLOAT16 void PackLeftBytes(GridView matrix, Factor& left, Factor* pile) {
  ShapeFactor(left, matrix.rows, (matrix.columns + 1) / 2);
  for (size_t row = 0; row < matrix.rows; row += kGridBlock) {
    RoundToBytes([=](size_t i) { return matrix.row(row + i); }, matrix.rows - row, matrix.columns,
                 left, row);
    alignas(64) float rounded[kBlockWords];
    if (pile != nullptr) RoundAndPile(matrix, row, rounded, 0, pile);
  }
}

}  // namespace nightjar
#endif
