#include "learn/models/deep/strip_sums.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/strip_sums.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using PieceLanes = hn::CappedTag<float, kGridLanes>;
constexpr size_t kPieceFloats = hn::MaxLanes(PieceLanes());
constexpr size_t kStripPieces = kGridBlock / kPieceFloats;
constexpr size_t kRowsInRegisters = std::max<size_t>(8 / kStripPieces, 1);

// Holds kRows rows in registers while it visits their strips.
template <size_t kRows, bool kToStrips>
HWY_INLINE void VisitStrips(const StripUses& uses, size_t row, const GridView& from, float* out,
                            size_t out_step) {
  const PieceLanes d;
  hn::Vec<PieceLanes> held[kRows * kStripPieces];
#pragma GCC unroll 8
  for (size_t i = 0; i < kRows * kStripPieces; ++i) {
    held[i] = hn::Load(d, from.row(row + i / kStripPieces) + i % kStripPieces * kPieceFloats);
  }
#pragma GCC unroll 8
  for (size_t i = 0; i < 2 * kRows; ++i) {
    const size_t ahead = std::min(row + 16 + i / 2, uses.rows - 1);
    __builtin_prefetch((kToStrips ? from.row(ahead) : out + ahead * out_step) + i % 2 * kGridLanes);
  }
  for (size_t column = 0; column < uses.columns; ++column) {
    const uint32_t* const places = uses.places + column * uses.step + row;
#pragma GCC unroll 4
    for (size_t r = 0; r < kRows; ++r) {
      float* const strip = uses.strips + (places[r] - uses.first_place) * kGridBlock;
#pragma GCC unroll 8
      for (size_t piece = 0; piece < kStripPieces; ++piece) {
        float* const at = strip + piece * kPieceFloats;
        const auto sum = hn::Add(held[r * kStripPieces + piece], hn::Load(d, at));
        if constexpr (kToStrips) {
          hn::Store(sum, d, at);
        } else {
          held[r * kStripPieces + piece] = sum;
        }
      }
    }
  }
  if constexpr (!kToStrips) {
#pragma GCC unroll 8
    for (size_t i = 0; i < kRows * kStripPieces; ++i) {
      hn::Store(held[i], d,
                out + (row + i / kStripPieces) * out_step + i % kStripPieces * kPieceFloats);
    }
  }
}

template <bool kToStrips>
HWY_INLINE void VisitAllStrips(const StripUses uses, const GridView from, float* out,
                               size_t out_step) {
  size_t row = 0;
  for (; row + kRowsInRegisters <= uses.rows; row += kRowsInRegisters) {
    VisitStrips<kRowsInRegisters, kToStrips>(uses, row, from, out, out_step);
  }
  for (; row < uses.rows; ++row) VisitStrips<1, kToStrips>(uses, row, from, out, out_step);
}

}  // namespace

void StripsToRowsOnTarget(const StripUses& uses, GridView start, float* out, size_t out_step) {
  VisitAllStrips<false>(uses, start, out, out_step);
}

void RowsToStripsOnTarget(const StripUses& uses, GridView rows) {
  VisitAllStrips<true>(uses, rows, nullptr, 0);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(StripsToRowsOnTarget);
HWY_EXPORT(RowsToStripsOnTarget);

void AddStripsToRows(const StripUses& uses, GridView start, float* out, size_t out_step) {
  HWY_DYNAMIC_DISPATCH(StripsToRowsOnTarget)(uses, start, out, out_step);
}

void AddRowsToStrips(const StripUses& uses, GridView rows) {
  HWY_DYNAMIC_DISPATCH(RowsToStripsOnTarget)(uses, rows);
}

}  // namespace nightjar
#endif
