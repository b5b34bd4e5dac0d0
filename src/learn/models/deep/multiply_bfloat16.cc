// Products in bfloat16, with AVX-512 and with AMX. Highway 1.0 has neither instruction.
//
// Both multiply pairs: a word of a packed factor holds two values that follow each other along the
// depth. So a left factor has rows × depth / 2 words, and a right one depth / 2 × columns. Packing
// fills whole blocks, with zeros beyond the matrix, and lays squares of 16 × 16 words end to end in
// the order in which a product reads them.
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

constexpr size_t kSquareWords = kGridLanes * kGridLanes;

// Where the first square of a left factor's `place`th row begins, or that of a right factor's
// column. The two halves of a block take turns, so the next along the depth is two squares on.
constexpr size_t FirstSquare(size_t depth, size_t place) {
  const size_t block_words = PadTo(kGridBlock, depth) / 2 * kGridBlock;
  return place / kGridBlock * block_words + place % kGridBlock / kGridLanes * kSquareWords;
}

template <bool kAlongRows, bool kTransposes>
NJ_BFLOAT16 void PackPairs(const GridView matrix, Grid& packed) {
  const size_t depth = PadTo(kGridBlock, kAlongRows ? matrix.columns : matrix.rows);
  const size_t places = PadTo(kGridBlock, kAlongRows ? matrix.rows : matrix.columns);
  packed.Reshape(places, depth / 2);
  for (size_t place = 0; place < places; place += kGridLanes) {
    float* to = packed.row(0) + FirstSquare(depth, place);
    for (size_t pair = 0; pair < depth / 2; pair += kGridLanes, to += 2 * kSquareWords) {
      __m512 square[kGridLanes];
#pragma GCC unroll 16
      for (size_t i = 0; i < kGridLanes; ++i) {
        square[i] = kAlongRows ? LoadPairs<true>(matrix, place + i, pair)
                               : LoadPairs<false>(matrix, pair + i, place);
      }
      if constexpr (kTransposes) TransposeWords(square);
#pragma GCC unroll 16
      for (size_t i = 0; i < kGridLanes; ++i) _mm512_store_ps(to + i * kGridLanes, square[i]);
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
  const size_t depth = left.columns();
  const float* const rights = right.packed.row(0) + FirstSquare(depth, column);
  for (size_t row = 0; row < left.rows(); row += kPairTileRows) {
    const auto place = [&](size_t i) {
      return out.row(row + i / kVectors) + column + i % kVectors * kGridLanes;
    };
    __m512 sums[kPairTileRows * kVectors];
#pragma GCC unroll 16
    for (size_t i = 0; i < kPairTileRows * kVectors; ++i) {
      sums[i] = adds ? _mm512_load_ps(place(i)) : _mm512_setzero_ps();
    }
    const float* const lefts =
        left.packed.row(0) + FirstSquare(depth, row) + row % kGridLanes * kGridLanes;
    for (size_t pair = 0; 2 * pair < depth; ++pair) {
      const size_t square = pair / kGridLanes * 2 * kSquareWords;
      const float* const xs = lefts + square + pair % kGridLanes;
      const float* const ys = rights + square + pair % kGridLanes * kGridLanes;
#pragma GCC unroll 16
      for (size_t i = 0; i < kPairTileRows * kVectors; ++i) {
        const __m512 x = _mm512_set1_ps(xs[i / kVectors * kGridLanes]);
        const __m512 y = _mm512_load_ps(ys + FirstSquare(depth, i % kVectors * kGridLanes));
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
  constexpr size_t kLineBytes = kGridLanes * sizeof(float);
  const size_t depth = left.columns();
  const size_t out_bytes = out.step() * sizeof(float);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // GCC is not told that a tile reads memory.
  _tile_loadconfig(&kTileShapes);
  for (size_t column = 0; column < right.columns(); column += kGridBlock) {
    for (size_t row = 0; row < left.rows(); row += kGridBlock) {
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
      const float* xs = left.packed.row(0) + FirstSquare(depth, row);
      const float* ys = right.packed.row(0) + FirstSquare(depth, column);
      for (size_t done = 0; done < depth; done += kGridBlock) {
        _tile_stream_loadd(4, xs, kLineBytes);
        _tile_loadd(6, ys, kLineBytes);
        _tile_dpbf16ps(0, 4, 6);
        _tile_loadd(7, ys + kSquareWords, kLineBytes);
        _tile_dpbf16ps(1, 4, 7);
        _tile_stream_loadd(5, xs + kSquareWords, kLineBytes);
        _tile_dpbf16ps(2, 5, 6);
        _tile_dpbf16ps(3, 5, 7);
        xs += 2 * kSquareWords;
        ys += 2 * kSquareWords;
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
