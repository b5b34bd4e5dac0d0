// Products of packed factors, with AMX. Highway 1.0 has none of these instructions.
#include "learn/models/deep/packed_factors.h"

#if defined(__x86_64__)
#include <asm/prctl.h>
#include <cpuid.h>
#include <immintrin.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>

#include "base/prefetch.h"

namespace nightjar {
namespace {

// Eight tiles of 16 × 16 words.
constexpr struct alignas(64) {
  uint8_t palette[16] = {1};
  uint16_t row_bytes[16] = {64, 64, 64, 64, 64, 64, 64, 64};
  uint8_t rows[16] = {16, 16, 16, 16, 16, 16, 16, 16};
} kTileShapes;

// Into the second-level cache. The word need not exist.
[[gnu::always_inline]] inline void PrefetchWord(const Grid& grid, size_t word) {
  const uintptr_t address = reinterpret_cast<uintptr_t>(grid.row(0)) + word * sizeof(float);
  __builtin_prefetch(reinterpret_cast<const void*>(address), 0, 2);  // NOLINT(*-int-to-ptr)
}

// Tiles 0 to 3 are the quarters of a block of sums, 4 and 5 are from `left`, 6 and 7 from `right`.
// The intrinsics take only literal numbers.
#define NJ_ADD_TILE_PRODUCT(sums, x, y) \
  if constexpr (kBytes) {               \
    _tile_dpbssd(sums, x, y);           \
  } else {                              \
    _tile_dpbf16ps(sums, x, y);         \
  }

// Adds one block of each factor's depth. A tile gets its next square as soon as it has been used,
// which gains beside a busy hyperthread.
template <bool kBytes>
NJ_BFLOAT16 [[gnu::always_inline]] inline void AddTileProducts(const float* xs, const float* ys,
                                                               bool is_first, bool is_last) {
  if (is_first) {
    _tile_stream_loadd(4, xs, kCacheLine);
    _tile_loadd(6, ys, kCacheLine);
    _tile_loadd(7, ys + kSquareWords, kCacheLine);
    _tile_stream_loadd(5, xs + kSquareWords, kCacheLine);
  }
  NJ_ADD_TILE_PRODUCT(0, 4, 6)
  NJ_ADD_TILE_PRODUCT(1, 4, 7)
  if (!is_last) _tile_stream_loadd(4, xs + kBlockWords, kCacheLine);
  NJ_ADD_TILE_PRODUCT(2, 5, 6)
  if (!is_last) _tile_loadd(6, ys + kBlockWords, kCacheLine);
  NJ_ADD_TILE_PRODUCT(3, 5, 7)
  if (is_last) return;
  _tile_stream_loadd(5, xs + kBlockWords + kSquareWords, kCacheLine);
  _tile_loadd(7, ys + kBlockWords + kSquareWords, kCacheLine);
}

// `from` is null for zeros.
NJ_BFLOAT16 inline void LoadTileSums(const float* from, size_t step) {
  if (from == nullptr) {
    _tile_zero(0);
    _tile_zero(1);
    _tile_zero(2);
    _tile_zero(3);
    return;
  }
  _tile_loadd(0, from, step * sizeof(float));
  _tile_loadd(1, from + kGridLanes, step * sizeof(float));
  _tile_loadd(2, from + kGridLanes * step, step * sizeof(float));
  _tile_loadd(3, from + kGridLanes * step + kGridLanes, step * sizeof(float));
}

NJ_BFLOAT16 inline void StoreTileSums(float* to, size_t step) {
  _tile_stored(0, to, step * sizeof(float));
  _tile_stored(1, to + kGridLanes, step * sizeof(float));
  _tile_stored(2, to + kGridLanes * step, step * sizeof(float));
  _tile_stored(3, to + kGridLanes * step + kGridLanes, step * sizeof(float));
}

// Stores sums of bytes, times their rows' and their columns' scales, plus `start` unless it is
// null.
NJ_BFLOAT16 inline void StoreScaledSums(const float* by_row, const float* by_column,
                                        const float* start, size_t start_step, float* to,
                                        size_t step) {
  alignas(64) float whole[kGridBlock * kGridBlock];
  StoreTileSums(whole, kGridBlock);
  const __m512 scales[2] = {_mm512_load_ps(by_column), _mm512_load_ps(by_column + kGridLanes)};
#pragma GCC unroll 4
  for (size_t row = 0; row < kGridBlock; ++row) {
    const __m512 scale = _mm512_set1_ps(by_row[row]);
#pragma GCC unroll 2
    for (size_t at = 0; at < kGridBlock; at += kGridLanes) {
      const __m512i words = _mm512_load_si512(whole + row * kGridBlock + at);
      // Without a mask, GCC 12 warns of an uninitialized value in its own header.
      __m512 sums = _mm512_maskz_cvtepi32_ps(0xffff, words) * scales[at / kGridLanes] * scale;
      if (start != nullptr) sums += _mm512_load_ps(start + row * start_step + at);
      _mm512_store_ps(to + row * step + at, sums);
    }
  }
}

template <bool kBytes>
NJ_BFLOAT16 void MultiplyOnTiles(const Factor& left, const Factor& right, GridView start,
                                 Grid& out) {
  const size_t depth = left.depth;
  std::atomic_signal_fence(std::memory_order_seq_cst);  // GCC is not told that a tile reads memory.
  _tile_loadconfig(&kTileShapes);
  // Weights and gradients together exceed the cache. So each turn along the depth asks for its
  // share of the next columns of `right`, and of the next block of `out`.
  const auto share = [](size_t size) {
    const size_t turns = std::max<size_t>(PadTo(kGridBlock, size) / kGridBlock, 1);
    return PadTo(turns, kGridBlock) / turns;
  };
  const size_t right_lines = share(left.places);
  const size_t out_rows = share(depth);
  for (size_t column = 0; column < right.places; column += kGridBlock) {
    size_t next_right = BlockStart(right, column + kGridBlock);
    for (size_t row = 0; row < left.places; row += kGridBlock) {
      const float* const from = start.values != nullptr ? start.row(row) + column : nullptr;
      LoadTileSums(kBytes ? nullptr : from, start.step);
      const float* xs = left.packed.row(0) + BlockStart(left, row);
      const float* ys = right.packed.row(0) + BlockStart(right, column);
      const bool is_lowest = row + kGridBlock >= left.places;
      size_t next_out = is_lowest ? column + kGridBlock : (row + kGridBlock) * out.step() + column;
      for (size_t done = 0; done < depth; done += kGridBlock) {
        AddTileProducts<kBytes>(xs, ys, done == 0, done + kGridBlock >= depth);
        for (size_t i = 0; i < right_lines; ++i, next_right += kGridLanes) {
          PrefetchWord(right.packed, next_right);
        }
        for (size_t i = 0; i < out_rows; ++i, next_out += out.step()) {
          Prefetch(out.row(0), next_out, kGridBlock);
        }
        xs += kBlockWords;
        ys += kBlockWords;
      }
      float* const to = out.row(row) + column;
      if constexpr (kBytes) {
        StoreScaledSums(&left.scales[row], &right.scales[column], from, start.step, to, out.step());
      } else {
        StoreTileSums(to, out.step());
      }
    }
  }
  _tile_release();
}

constexpr Multiplier kTileByteMultiplier{"bytes with AMX", INFINITY, PackRightBytes, PackLeftBytes,
                                         MultiplyOnTiles<true>};
// AMX multiplies an embedding in about the time that vectors take to add its product.
constexpr Multiplier kTileMultiplier{"bfloat16 with AMX",    INFINITY,
                                     PackRightPairs,         PackLeftPairs,
                                     MultiplyOnTiles<false>, &kTileByteMultiplier};

// A virtual machine may offer AMX's tiles, and yet hide its products of bfloat16 or of bytes.
bool HasTileProducts() {
  constexpr unsigned kBfloat16AndBytes = 1U << 22 | 1U << 25;
  unsigned unused = 0;
  unsigned edx = 0;
  return __get_cpuid_count(7, 0, &unused, &unused, &unused, &edx) != 0 &&
         (edx & kBfloat16AndBytes) == kBfloat16AndBytes;
}

}  // namespace
}  // namespace nightjar
#endif

namespace nightjar {

const std::vector<const Multiplier*>& Multipliers() {
  static const std::vector<const Multiplier*> all = [] {
    std::vector found{&kFloatMultiplier};
#if defined(__x86_64__)
    // Without VNNI, bytes gain too little on AVX-512's floats.
    if (__builtin_cpu_supports("avx512f") ? __builtin_cpu_supports("avx512vnni")
                                          : __builtin_cpu_supports("avx2")) {
      found.push_back(&kByteMultiplier);
    }
    if (!__builtin_cpu_supports("avx512bf16")) return found;
    constexpr int kTileData = 18;  // Linux grants the tiles only to a process that asks for them.
    if (HasTileProducts() && syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, kTileData) == 0) {
      found.push_back(&kTileMultiplier);
    }
#endif
    return found;
  }();
  return all;
}

}  // namespace nightjar
