#include "learn/models/deep/strip_sums.h"

#include <cmath>

#include "learn/models/deep/dither.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/strip_sums.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "learn/models/deep/whole_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {

constexpr size_t kStripPieces = kGridBlock / kLaneCount;
constexpr size_t kRowsInRegisters = std::max<size_t>(8 / kStripPieces, 1);

enum class Visit { kSetRows, kAddToRows, kAddToStrips };

template <StripWords kKind>
HWY_INLINE Floats AddPieces(Floats a, Floats b) {
  if constexpr (kKind == StripWords::kFloats) return hn::Add(a, b);
  return hn::BitCast(kFloats, AddHalves(hn::BitCast(kWords, a), hn::BitCast(kWords, b)));
}

// Holds kRows rows in registers while it visits their strips.
template <StripWords kKind, Visit kVisit, size_t kRows>
HWY_INLINE void VisitStrips(const StripUses& uses, size_t row) {
  float* const own = uses.row_strips + row * kGridBlock;
  Floats held[kRows * kStripPieces];
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kStripPieces; ++i) {
    held[i] =
        kVisit == Visit::kSetRows ? hn::Zero(kFloats) : hn::Load(kFloats, own + i * kLaneCount);
  }
  for (size_t column = 0; column < uses.columns; ++column) {
    const uint32_t* const places = uses.places + column * uses.step + row;
    float* strips[kRows];
#pragma GCC unroll 4
    for (size_t r = 0; r < kRows; ++r) {
      strips[r] = uses.strips + (places[r] - uses.first_place) * kGridBlock;
    }
#pragma GCC unroll 32
    for (size_t i = 0; i < kRows * kStripPieces; ++i) {
      float* const at = strips[i / kStripPieces] + i % kStripPieces * kLaneCount;
      const Floats sum = AddPieces<kKind>(held[i], hn::Load(kFloats, at));
      if constexpr (kVisit == Visit::kAddToStrips) {
        hn::Store(sum, kFloats, at);
      } else {
        held[i] = sum;
      }
    }
  }
  if constexpr (kVisit != Visit::kAddToStrips) {
#pragma GCC unroll 32
    for (size_t i = 0; i < kRows * kStripPieces; ++i) {
      hn::Store(held[i], kFloats, own + i * kLaneCount);
    }
  }
}

template <StripWords kKind, Visit kVisit>
HWY_NOINLINE void VisitAllStrips(const StripUses uses) {
  size_t row = 0;
  for (; row + kRowsInRegisters <= uses.rows; row += kRowsInRegisters) {
    VisitStrips<kKind, kVisit, kRowsInRegisters>(uses, row);
  }
  for (; row < uses.rows; ++row) VisitStrips<kKind, kVisit, 1>(uses, row);
}

template <Visit kVisit>
void VisitAllStrips(const StripUses& uses) {
  if (uses.words == StripWords::kHalves) return VisitAllStrips<StripWords::kHalves, kVisit>(uses);
  VisitAllStrips<StripWords::kFloats, kVisit>(uses);
}

HWY_INLINE Words LowHalves(Words words) { return hn::And(words, SetWords(0xffff)); }
HWY_INLINE Words HighHalves(Words words) { return hn::And(words, SetWords(0xffff0000)); }

HWY_INLINE void StoreHalves(Floats low, Floats high, float* to) {
  const Words words = hn::Or(LowHalves(Whole(low)), hn::ShiftLeft<16>(Whole(high)));
  hn::Store(hn::BitCast(kFloats, words), kFloats, to);
}

HWY_INLINE float RootOfLargest(Words squares) {
  return std::sqrt(hn::GetLane(hn::BitCast(kFloats, hn::MaxOfLanes(kWords, squares))));
}

}  // namespace

void StripsToRowsOnTarget(const StripUses& uses, bool adds) {
  adds ? VisitAllStrips<Visit::kAddToRows>(uses) : VisitAllStrips<Visit::kSetRows>(uses);
}

void RowsToStripsOnTarget(const StripUses& uses) { VisitAllStrips<Visit::kAddToStrips>(uses); }

void JoinHalvesOnTarget(GridView values, Along along, size_t words, float factor, float* out,
                        size_t step) {
  const Floats factors = hn::Set(kFloats, factor);
  const bool of_rows = along == Along::kRows;
  if (!of_rows && words == kGridBlock && values.columns == 2 * kGridBlock) {  // Whole strips.
    for (size_t row = 0; row < values.rows; ++row, out += step) {
      for (size_t at = 0; at < kGridBlock; at += kLaneCount) {
        const float* const low = values.row(row) + at;
        StoreHalves(hn::Mul(hn::LoadU(kFloats, low), factors),
                    hn::Mul(hn::LoadU(kFloats, low + kGridBlock), factors), out + at);
      }
    }
    return;
  }
  const size_t rows = of_rows ? std::min(words, values.rows) : values.rows;
  const size_t columns = of_rows ? values.columns : words;
  for (size_t row = 0; row < rows; ++row, out += step) {
    const float* const low = values.row(row);
    const bool has_high = !of_rows || row + words < values.rows;
    const float* const high = !has_high ? low : of_rows ? values.row(row + words) : low + words;
    const size_t high_end = !has_high ? 0 : of_rows ? columns : values.columns - words;
    for (size_t at = 0; at < columns; at += kLaneCount) {
      StoreHalves(hn::Mul(LoadBefore(low, at, values.columns), factors),
                  hn::Mul(LoadBefore(high, at, high_end), factors), out + at);
    }
  }
}

void JoinStripsOnTarget(const float* strips, size_t count, float* out) {
  const size_t pairs = (count + 1) / 2;
  for (size_t pair = 0; pair < pairs; ++pair, strips += kGridBlock, out += 2 * kGridBlock) {
    for (size_t at = 0; at < kGridBlock; at += kLaneCount) {
      const Words a = LoadWords(strips + at);
      const Words b = LoadWords(strips + pairs * kGridBlock + at);
      const Words low = hn::Or(LowHalves(a), hn::ShiftLeft<16>(b));
      const Words high = hn::Or(LowHalves(hn::ShiftRight<16>(a)), HighHalves(b));
      hn::Store(hn::BitCast(kFloats, low), kFloats, out + at);
      hn::Store(hn::BitCast(kFloats, high), kFloats, out + kGridBlock + at);
    }
  }
}

void WidenOnTarget(StripWords kind, GridView strips, float scale, const float* start, float* out,
                   size_t step) {
  const Floats scales = hn::Set(kFloats, scale / 65536);
  for (size_t row = 0; row < strips.rows; ++row, out += step) {
    for (size_t at = 0; at < kGridBlock; at += kLaneCount) {
      const Words words = LoadWords(strips.row(row) + at);
      if (kind == StripWords::kFloats) {
        hn::Store(hn::Add(hn::BitCast(kFloats, words), hn::Load(kFloats, start + at)), kFloats,
                  out + at);
        continue;
      }
      const auto widen = [&](Words halves, size_t unit) HWY_ATTR {
        hn::Store(
            hn::MulAdd(hn::ConvertTo(kFloats, halves), scales, hn::Load(kFloats, start + unit)),
            kFloats, out + unit);
      };
      widen(hn::ShiftLeft<16>(words), at);
      if (strips.columns > kGridBlock) widen(HighHalves(words), at + kGridBlock);
    }
  }
}

void HoldOnTarget(GridView slopes, float* strips, float* sizes) {
  Floats sums[2 * kStripPieces];
  for (size_t i = 0; i < 2 * kStripPieces; ++i) sums[i] = hn::Load(kFloats, sizes + i * kLaneCount);
  for (size_t row = 0; row < slopes.rows; ++row, strips += kGridBlock) {
    const auto round = [&](size_t piece) HWY_ATTR __attribute__((always_inline)) {
      const Floats some = LoadBefore(slopes.row(row), piece * kLaneCount, slopes.columns);
      sums[piece] = hn::Add(sums[piece], hn::Abs(some));
      return hn::Add(hn::BitCast(kWords, some), SetWords(0x8000));
    };
#pragma GCC unroll 32
    for (size_t i = 0; i < kStripPieces; ++i) {
      const Words low = LowHalves(hn::ShiftRight<16>(round(i)));
      hn::Store(hn::BitCast(kFloats, hn::Or(low, HighHalves(round(i + kStripPieces)))), kFloats,
                strips + i * kLaneCount);
    }
  }
  for (size_t i = 0; i < 2 * kStripPieces; ++i) hn::Store(sums[i], kFloats, sizes + i * kLaneCount);
}

void RoundHeldOnTarget(float* strips, size_t count, float factor) {
  const Floats factors = hn::Set(kFloats, factor);
  for (size_t row = 0; row < count; ++row, strips += kGridBlock) {
    for (size_t at = 0; at < kGridBlock; at += kLaneCount) {
      const Words words = LoadWords(strips + at);
      const Floats dither = hn::LoadU(kFloats, Dither(row) + at);
      StoreHalves(hn::MulAdd(hn::BitCast(kFloats, hn::ShiftLeft<16>(words)), factors, dither),
                  hn::MulSub(hn::BitCast(kFloats, HighHalves(words)), factors, dither),
                  strips + at);
    }
  }
}

float LongestRowOnTarget(GridView rows) {
  Words largest = hn::Zero(kWords);
  for (size_t row = 0; row < rows.rows; ++row) {
    Floats squares = hn::Zero(kFloats);
    for (size_t at = 0; at < rows.columns; at += kLaneCount) {
      const Floats some = LoadBefore(rows.row(row), at, rows.columns);
      squares = hn::MulAdd(some, some, squares);
    }
    largest = Larger(largest, hn::SumOfLanes(kFloats, squares));
  }
  return RootOfLargest(largest);
}

float LongestColumnOnTarget(GridView rows) {
  Words largest = hn::Zero(kWords);
  for (size_t at = 0; at < rows.columns; at += kLaneCount) {
    Floats squares = hn::Zero(kFloats);
    for (size_t row = 0; row < rows.rows; ++row) {
      const Floats some = LoadBefore(rows.row(row), at, rows.columns);
      squares = hn::MulAdd(some, some, squares);
    }
    largest = Larger(largest, squares);
  }
  return RootOfLargest(largest);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(StripsToRowsOnTarget);
HWY_EXPORT(RowsToStripsOnTarget);
HWY_EXPORT(JoinHalvesOnTarget);
HWY_EXPORT(JoinStripsOnTarget);
HWY_EXPORT(WidenOnTarget);
HWY_EXPORT(HoldOnTarget);
HWY_EXPORT(RoundHeldOnTarget);
HWY_EXPORT(LongestRowOnTarget);
HWY_EXPORT(LongestColumnOnTarget);

void AddStripsToRows(const StripUses& uses, bool adds) {
  HWY_DYNAMIC_DISPATCH(StripsToRowsOnTarget)(uses, adds);
}

void AddRowsToStrips(const StripUses& uses) { HWY_DYNAMIC_DISPATCH(RowsToStripsOnTarget)(uses); }

void JoinHalves(GridView values, Along along, size_t words, float factor, float* out, size_t step) {
  HWY_DYNAMIC_DISPATCH(JoinHalvesOnTarget)(values, along, words, factor, out, step);
}

void JoinStrips(const float* strips, size_t count, float* out) {
  HWY_DYNAMIC_DISPATCH(JoinStripsOnTarget)(strips, count, out);
}

void WidenStrips(StripWords words, GridView strips, float scale, const float* start, float* out,
                 size_t step) {
  HWY_DYNAMIC_DISPATCH(WidenOnTarget)(words, strips, scale, start, out, step);
}

void HoldSlopes(GridView slopes, float* strips, float* sizes) {
  HWY_DYNAMIC_DISPATCH(HoldOnTarget)(slopes, strips, sizes);
}

void RoundHeldSlopes(float* strips, size_t count, float factor) {
  HWY_DYNAMIC_DISPATCH(RoundHeldOnTarget)(strips, count, factor);
}

float LongestRow(GridView rows) { return HWY_DYNAMIC_DISPATCH(LongestRowOnTarget)(rows); }
float LongestColumn(GridView rows) { return HWY_DYNAMIC_DISPATCH(LongestColumnOnTarget)(rows); }

}  // namespace nightjar
#endif
