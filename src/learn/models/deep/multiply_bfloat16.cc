// Products in bfloat16, with AVX-512 and with AMX. Highway 1.0 has neither instruction.
//
// Both multiply pairs: a word of a packed factor holds two values that follow each other along the
// depth. So a left factor has rows × depth / 2 words, and a right one depth / 2 × columns. Packing
// fills whole blocks, with zeros beyond the matrix.
#include "learn/models/deep/multiply.h"

#if defined(__x86_64__)
#include <asm/prctl.h>
#include <immintrin.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>

#define NJ_BFLOAT16 [[gnu::target("avx512f,avx512bw,avx512bf16,amx-tile,amx-bf16")]]

namespace nightjar {
namespace {

// 16 values of a row, with zeros outside the matrix.
NJ_BFLOAT16 inline __m512 LoadWithin(const GridView& matrix, size_t row, size_t column) {
  if (row >= matrix.rows || column >= matrix.columns) return _mm512_setzero_ps();
  const size_t count = std::min(matrix.columns - column, kGridLanes);
  return _mm512_maskz_loadu_ps((1U << count) - 1, matrix.row(row) + column);
}

// 16 words of a matrix whose values are paired along its rows, or else down its columns.
template <bool kAlongRows>
NJ_BFLOAT16 inline __m512 LoadPairs(const GridView& matrix, size_t row, size_t word) {
  if constexpr (kAlongRows) {
    return reinterpret_cast<__m512>(_mm512_cvtne2ps_pbh(
        LoadWithin(matrix, row, 2 * word + kGridLanes), LoadWithin(matrix, row, 2 * word)));
  }
  const auto halves = reinterpret_cast<__m512i>(_mm512_cvtne2ps_pbh(
      LoadWithin(matrix, 2 * row + 1, word), LoadWithin(matrix, 2 * row, word)));
  const __m512i in_turns =
      _mm512_set_epi16(31, 15, 30, 14, 29, 13, 28, 12, 27, 11, 26, 10, 25, 9, 24, 8, 23, 7, 22, 6,
                       21, 5, 20, 4, 19, 3, 18, 2, 17, 1, 16, 0);
  return _mm512_castsi512_ps(_mm512_permutexvar_epi16(in_turns, halves));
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

template <bool kAlongRows, bool kTransposes>
NJ_BFLOAT16 void PackPairs(const GridView matrix, Grid& packed) {
  const size_t rows = PadTo(kGridBlock, matrix.rows) / (kAlongRows ? 1 : 2);
  const size_t words = PadTo(kGridBlock, matrix.columns) / (kAlongRows ? 2 : 1);
  packed.Reshape(kTransposes ? words : rows, kTransposes ? rows : words);
  const size_t step = packed.step();
  for (size_t row = 0; row < rows; row += kGridLanes) {
    for (size_t word = 0; word < words; word += kGridLanes) {
      __m512 square[kGridLanes];
#pragma GCC unroll 16
      for (size_t i = 0; i < kGridLanes; ++i) {
        square[i] = LoadPairs<kAlongRows>(matrix, row + i, word);
      }
      if constexpr (kTransposes) TransposeWords(square);
      float* const to = kTransposes ? packed.row(word) + row : packed.row(row) + word;
#pragma GCC unroll 16
      for (size_t i = 0; i < kGridLanes; ++i) _mm512_store_ps(to + i * step, square[i]);
    }
  }
}

template <bool kIsLeft>
void PackFactor(Factor& factor) {
  if (factor.turned == Turned::kYes) return PackPairs<!kIsLeft, true>(factor.given, factor.packed);
  PackPairs<kIsLeft, false>(factor.given, factor.packed);
}

constexpr size_t kPairTileRows = 4;

template <size_t kVectors>
NJ_BFLOAT16 void MultiplyPairColumns(const Factor& left, const Factor& right, Grid& out, bool adds,
                                     size_t column) {
  const size_t pairs = (left.columns() + 1) / 2;
  for (size_t row = 0; row < left.rows(); row += kPairTileRows) {
    const auto place = [&](size_t i) {
      return out.row(row + i / kVectors) + column + i % kVectors * kGridLanes;
    };
    __m512 sums[kPairTileRows * kVectors];
#pragma GCC unroll 16
    for (size_t i = 0; i < kPairTileRows * kVectors; ++i) {
      sums[i] = adds ? _mm512_load_ps(place(i)) : _mm512_setzero_ps();
    }
    for (size_t pair = 0; pair < pairs; ++pair) {
#pragma GCC unroll 16
      for (size_t i = 0; i < kPairTileRows * kVectors; ++i) {
        const __m512 x = _mm512_set1_ps(left.packed.row(row + i / kVectors)[pair]);
        const __m512 y =
            _mm512_load_ps(right.packed.row(pair) + column + i % kVectors * kGridLanes);
        sums[i] =
            _mm512_dpbf16_ps(sums[i], reinterpret_cast<__m512bh>(x), reinterpret_cast<__m512bh>(y));
      }
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kPairTileRows * kVectors; ++i) _mm512_store_ps(place(i), sums[i]);
  }
}

void MultiplyOnVectors(const Factor& left, const Factor& right, Grid& out, bool adds) {
  for (size_t column = 0; column < right.columns(); column += 2 * kGridBlock) {
    const bool is_wide = column + kGridBlock < right.columns();
    (is_wide ? MultiplyPairColumns<4> : MultiplyPairColumns<2>)(left, right, out, adds, column);
  }
}

// Eight tiles of 16 × 16 words.
constexpr struct alignas(64) {
  uint8_t palette[16] = {1};
  uint16_t row_bytes[16] = {64, 64, 64, 64, 64, 64, 64, 64};
  uint8_t rows[16] = {16, 16, 16, 16, 16, 16, 16, 16};
} kTileShapes;

// Tiles 0 to 3 are the quarters of a block of `out`, 4 and 5 are from `left`, 6 and 7 from `right`.
NJ_BFLOAT16 void MultiplyOnTiles(const Factor& left, const Factor& right, Grid& out, bool adds) {
  const size_t pairs = PadTo(kGridBlock, left.columns()) / 2;
  const size_t left_bytes = left.packed.step() * sizeof(float);
  const size_t right_bytes = right.packed.step() * sizeof(float);
  const size_t out_bytes = out.step() * sizeof(float);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // GCC is not told that a tile reads memory.
  _tile_loadconfig(&kTileShapes);
  for (size_t row = 0; row < left.rows(); row += kGridBlock) {
    for (size_t column = 0; column < right.columns(); column += kGridBlock) {
      float* const upper = out.row(row) + column;
      float* const lower = out.row(row + kGridLanes) + column;
      if (adds) {
        _tile_loadd(0, upper, out_bytes);
        _tile_loadd(1, upper + kGridLanes, out_bytes);
        _tile_loadd(2, lower, out_bytes);
        _tile_loadd(3, lower + kGridLanes, out_bytes);
      } else {
        _tile_zero(0);
        _tile_zero(1);
        _tile_zero(2);
        _tile_zero(3);
      }
      for (size_t pair = 0; pair < pairs; pair += kGridLanes) {
        _tile_loadd(4, left.packed.row(row) + pair, left_bytes);
        _tile_stream_loadd(6, right.packed.row(pair) + column, right_bytes);
        _tile_dpbf16ps(0, 4, 6);
        _tile_stream_loadd(7, right.packed.row(pair) + column + kGridLanes, right_bytes);
        _tile_dpbf16ps(1, 4, 7);
        _tile_loadd(5, left.packed.row(row + kGridLanes) + pair, left_bytes);
        _tile_dpbf16ps(2, 5, 6);
        _tile_dpbf16ps(3, 5, 7);
      }
      _tile_stored(0, upper, out_bytes);
      _tile_stored(1, upper + kGridLanes, out_bytes);
      _tile_stored(2, lower, out_bytes);
      _tile_stored(3, lower + kGridLanes, out_bytes);
    }
  }
  _tile_release();
}

constexpr Multiplier kVectorMultiplier{"bfloat16 with AVX-512", PackFactor<true>, PackFactor<false>,
                                       MultiplyOnVectors};
constexpr Multiplier kTileMultiplier{"bfloat16 with AMX", PackFactor<true>, PackFactor<false>,
                                     MultiplyOnTiles};

}  // namespace
}  // namespace nightjar
#endif

namespace nightjar {

const std::vector<const Multiplier*>& Multipliers() {
  static const std::vector<const Multiplier*> all = [] {
    std::vector found{&kFloatMultiplier};
#if defined(__x86_64__)
    if (!__builtin_cpu_supports("avx512bf16")) return found;
    // On Intel's vectors, bfloat16 takes 1.7 times as long as float32.
    found.insert(__builtin_cpu_is("intel") ? found.begin() : found.end(), &kVectorMultiplier);
    constexpr int kTileData = 18;  // Linux grants the tiles only to a process that asks for them.
    if (syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, kTileData) == 0) {
      found.push_back(&kTileMultiplier);
    }
#endif
    return found;
  }();
  return all;
}

}  // namespace nightjar
