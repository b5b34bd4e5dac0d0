// Products of factors that are rounded to bytes, with a scale for each place. See
// journal/whole-numbers.md.
//
// A word holds four values of the depth: of n words, word i has the values i, i + n, i + 2n and
// i + 3n. The instructions want one factor without a sign, so a left factor's bytes are raised by
// kByteOffset, and each sum starts at what takes that back.
//
// AVX2 needs a third of its multiplications to widen its sums. So it leaves them in 16 bits, one
// for each half of the depth, and lets them wrap around. Only the result must fit, and it does
// because no half of a place is longer than kLongestHalf. See journal/sums-in-halves.md.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "learn/models/deep/dither.h"
#include "learn/models/deep/multiply.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/multiply_bytes.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "learn/models/deep/whole_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {

constexpr uint32_t kEachByte = 0x01010101;
constexpr uint32_t kByteOffset = kLargestByte + 1;

constexpr size_t WordsOfDepth(size_t depth) { return PadTo(8, depth) / 4; }

// In a greater depth, the limit on a half's length would leave each value too few bits.
constexpr size_t kMostWordsInHalves = 96;
constexpr bool SumsInHalves(size_t words) { return NJ_HAS_AVX2 && words <= kMostWordsInHalves; }

// Rounding moves each value by less than 1, and so a half by less than kLongestRounding.
constexpr int kLongestHalf = 167;
constexpr int kLongestRounding = 14;
static_assert(2 * kMostWordsInHalves <= kLongestRounding * kLongestRounding);
static_assert((kLongestHalf + kLongestRounding) * (kLongestHalf + kLongestRounding) <= INT16_MAX);

// What sets the scale of a place. Each lane has a place of its own, until Join.
struct PlaceSizes {
  HWY_INLINE void Add(size_t half, Floats values) {
    largest = Larger(largest, values);
    if (NJ_HAS_AVX2) squares[half] = hn::MulAdd(values, values, squares[half]);
  }

  HWY_INLINE void Add(const PlaceSizes& more) {
    largest = hn::Max(largest, more.largest);
    for (size_t i = 0; i < 2; ++i) squares[i] = hn::Add(squares[i], more.squares[i]);
  }

  HWY_INLINE void Join() {
    largest = hn::MaxOfLanes(kWords, largest);
    if (!NJ_HAS_AVX2) return;
    for (Floats& sum : squares) sum = hn::SumOfLanes(kFloats, sum);
  }

  // How many steps of its scale the place's largest value may take.
  HWY_INLINE Floats Steps(size_t words) const {
    const Floats most = hn::Set(kFloats, kLargestByte);
    if (!SumsInHalves(words)) return most;
    constexpr float kLostSquares = 1e-35F;  // More than those of all values whose squares vanish.
    const Floats longer = hn::Add(hn::Max(squares[0], squares[1]), hn::Set(kFloats, kLostSquares));
    const Floats share = hn::Div(hn::BitCast(kFloats, largest), hn::Sqrt(longer));
    const Floats steps = hn::Floor(hn::Mul(share, hn::Set(kFloats, kLongestHalf)));
    return hn::Min(steps, most);
  }

  // Returns what the values are multiplied by.
  HWY_INLINE Floats FindScales(size_t words, Floats& scales) const {
    const Floats sizes = hn::BitCast(kFloats, largest);
    const Floats steps = Steps(words);
    scales = hn::Div(sizes, hn::Max(steps, hn::Set(kFloats, 1)));
    return hn::Div(steps, hn::Add(sizes, hn::Set(kFloats, kSmallestSize)));
  }

  Words largest;
  Floats squares[2];  // By half of the depth.
};

HWY_INLINE PlaceSizes NoSizes() {
  return {hn::Zero(kWords), {hn::Zero(kFloats), hn::Zero(kFloats)}};
}

// Rounds four vectors to the bytes of one.
template <bool kSigned>
HWY_INLINE Floats JoinBytes(const Floats (&values)[4]) {
  // The bits that Whole leaves above each value add up to a constant.
  constexpr uint32_t kRaise = ((kSigned ? 128 : kByteOffset) - kWholeZero) * kEachByte;
  const Words low = hn::Add(Whole(values[0]), hn::ShiftLeft<8>(Whole(values[1])));
  const Words high = hn::Add(Whole(values[2]), hn::ShiftLeft<8>(Whole(values[3])));
  const Words raised = hn::Add(hn::Add(low, SetWords(kRaise)), hn::ShiftLeft<16>(high));
  return hn::BitCast(kFloats, kSigned ? hn::Xor(raised, SetWords(128 * kEachByte)) : raised);
}

// Each of `rows` becomes a place, and a row of `packed`.
template <bool kSigned>
HWY_INLINE void RoundRows(auto row_at, size_t rows, size_t columns, Grid& packed, float* scales) {
  constexpr size_t kTogether = 4;  // A scale takes long to find, so several are under way.
  const size_t words = WordsOfDepth(columns);
  packed.Reshape(rows, words);
  for (size_t first = 0; first < rows; first += kTogether) {
    const float* from[kTogether];
    PlaceSizes sizes[kTogether];
    for (size_t i = 0; i < kTogether; ++i) {
      from[i] = row_at(std::min(first + i, rows - 1));
      sizes[i] = NoSizes();
    }
#pragma GCC unroll 2
    for (size_t half = 0; half < 2; ++half) {
      const size_t end = std::min((half + 1) * 2 * words, columns);
      for (size_t column = half * 2 * words; column < end; column += kLaneCount) {
        for (size_t i = 0; i < kTogether; ++i) sizes[i].Add(half, LoadBefore(from[i], column, end));
      }
    }
    Floats inverses[kTogether];
    for (size_t i = 0; i < kTogether; ++i) {
      sizes[i].Join();
      Floats scale;
      inverses[i] = sizes[i].FindScales(words, scale);
      if (first + i < rows) scales[first + i] = hn::GetLane(scale);
    }
    for (size_t word = 0; word < words; word += kLaneCount) {
      for (size_t i = 0; i < kTogether; ++i) {
        Floats values[4];
        for (size_t byte = 0; byte < 4; ++byte) {
          values[byte] = hn::Mul(LoadBefore(from[i], byte * words + word, columns), inverses[i]);
        }
        hn::Store(JoinBytes<kSigned>(values), kFloats, packed.row(first + i) + word);
      }
    }
  }
}

// Each column becomes a place, and the rows a further stretch of the factor's depth. A right factor
// is dithered, from the given number on.
template <bool kRight>
HWY_INLINE void RoundColumns(auto row_at, size_t rows, size_t columns, size_t dither,
                             Factor& factor) {
  const size_t words = WordsOfDepth(rows);
  if (factor.depth == 0) factor.stretches.clear();
  const size_t earlier = factor.stretches.size() * PadTo(kGridBlock, columns);
  factor.places = columns;
  factor.packed.Reshape(WordsOfDepth(factor.room), columns);
  factor.scales.resize(earlier + PadTo(kGridBlock, columns));
  float* const packed = factor.packed.row(factor.depth / 4);
  const size_t step = factor.packed.step();
  const auto round = [&](size_t column, auto load) HWY_ATTR __attribute__((always_inline)) {
    PlaceSizes sizes = NoSizes();
    PlaceSizes odd = NoSizes();  // Of every other row, so that fewer sums wait for each other.
    for (size_t row = 0; row < 2 * words; row += 2) {
      for (size_t half = 0; half < 2; ++half) {
        sizes.Add(half, load(half * 2 * words + row));
        odd.Add(half, load(half * 2 * words + row + 1));
      }
    }
    sizes.Add(odd);
    Floats scales;
    const Floats inverses = sizes.FindScales(words, scales);
    hn::Store(scales, kFloats, &factor.scales[earlier + column]);
    for (size_t word = 0; word < words; ++word) {
      Floats values[4];
      for (size_t byte = 0; byte < 4; ++byte) {
        const Floats given = load(byte * words + word);
        values[byte] =
            kRight ? hn::MulAdd(given, inverses,
                                hn::LoadU(kFloats, Dither(dither + column + 4 * word) + byte))
                   : hn::Mul(given, inverses);
      }
      hn::Store(JoinBytes<kRight>(values), kFloats, packed + word * step + column);
    }
  };
  for (size_t column = 0; column < columns; column += kLaneCount) {
    if (rows == 4 * words && column + kLaneCount <= columns) {
      round(column, [&](size_t row) HWY_ATTR { return hn::LoadU(kFloats, row_at(row) + column); });
    } else {
      round(column, [&](size_t row) HWY_ATTR {
        return row < rows ? LoadBefore(row_at(row), column, columns) : hn::Zero(kFloats);
      });
    }
  }
  factor.stretches.push_back(words);
  factor.depth += 4 * words;
}

// For a right factor's last stretch.
void FindFirstSums(Factor& right) {
  const size_t padded = PadTo(kGridBlock, right.places);
  right.first_sums.resize(right.stretches.size() * padded);
  const size_t end = right.depth / 4;
  const Words offsets = SetWords(kByteOffset * kEachByte);
  const bool in_halves = SumsInHalves(right.stretches.back());
  for (size_t column = 0; column < right.places; column += kLaneCount) {
    Words sums = hn::Zero(kWords);
    for (size_t word = end - right.stretches.back(); word < end; word += 2) {
      const Words y = LoadWords(right.packed.row(word) + column);
      const Words next = LoadWords(right.packed.row(word + 1) + column);
      sums = in_halves ? AddBytePairs(AddBytePairs(sums, offsets, y), offsets, next)
                       : AddByteProducts(sums, offsets, y, offsets, next);
    }
    hn::Store(in_halves ? AddHalves(hn::Not(sums), SetWords(kEachHalf)) : hn::Neg(sums), kWords,
              &right.first_sums[right.first_sums.size() - padded + column]);
  }
}

// One stretch of a product, from its first place and word on.
struct ByteProduct {
  size_t words;
  const float* left;
  size_t left_step;  // To the next place, or to the next word if it is turned.
  const float* left_scales;
  const float* right;
  size_t right_step;
  const float* right_scales;
  const int32_t* first_sums;
  GridView start;
  Relu relu;
  float* out;
  size_t out_step;
};

template <bool kTurned, bool kInHalves, size_t kRows, size_t kVectors>
HWY_INLINE void MultiplyByteTile(const ByteProduct& p, size_t row, size_t column) {
  const size_t place_step = kTurned ? 1 : p.left_step;
  const size_t word_step = kTurned ? p.left_step : 1;
  const float* left = p.left + row * place_step;
  const float* right = p.right + column;
  Words sums[kRows * kVectors];
#pragma GCC unroll 32
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    sums[i] = hn::Load(kWords, p.first_sums + column + i % kVectors * kLaneCount);
  }
  constexpr size_t kWordsAtOnce = NJ_HAS_AVX2 && !kInHalves ? 2 : 1;
#pragma GCC unroll 1
  for (size_t word = 0; word < p.words; word += kWordsAtOnce) {
    Words ys[kWordsAtOnce][kVectors];
#pragma GCC unroll 8
    for (size_t i = 0; i < kWordsAtOnce * kVectors; ++i) {
      ys[i / kVectors][i % kVectors] =
          LoadWords(right + i / kVectors * p.right_step + i % kVectors * kLaneCount);
    }
#pragma GCC unroll 16
    for (size_t r = 0; r < kRows; ++r) {
      const Words x = SpreadWord(left + r * place_step);
      const Words next = SpreadWord(left + r * place_step + (kWordsAtOnce - 1) * word_step);
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v) {
        Words& sum = sums[r * kVectors + v];
        sum = kInHalves ? AddBytePairs(sum, x, ys[0][v])
              : kWordsAtOnce == 1
                  ? AddByteProducts(sum, x, ys[0][v])
                  : AddByteProducts(sum, x, ys[0][v], next, ys[kWordsAtOnce - 1][v]);
      }
    }
    left += kWordsAtOnce * word_step;
    right += kWordsAtOnce * p.right_step;
  }
  const auto finish = [&](bool starts, Relu relu) HWY_ATTR __attribute__((always_inline)) {
    const float* const left_scales = p.left_scales + row;
    const float* const right_scales = p.right_scales + column;
    const GridView start = p.start;
    float* const out = p.out + row * p.out_step + column;
    const size_t out_step = p.out_step;
#pragma GCC unroll 32
    for (size_t i = 0; i < kRows * kVectors; ++i) {
      const size_t r = i / kVectors;
      const size_t at = i % kVectors * kLaneCount;
      const Words sum = kInHalves ? SumOfHalves(sums[i]) : sums[i];
      const Floats some =
          hn::Mul(hn::ConvertTo(kFloats, sum), hn::Load(kFloats, right_scales + at));
      const Floats scale = hn::Set(kFloats, left_scales[r]);
      float* const to = out + r * out_step + at;
      Floats value =
          starts ? hn::MulAdd(some, scale, hn::Load(kFloats, start.row(row + r) + column + at))
                 : hn::Mul(some, scale);
      const Floats zero = hn::Zero(kFloats);
      if (relu == Relu::kForward) value = hn::IfThenZeroElse(hn::Lt(value, zero), value);
      if (relu == Relu::kBackward)
        value = hn::IfThenElseZero(hn::Gt(hn::Load(kFloats, to), zero), value);
      hn::Store(value, kFloats, to);
    }
  };
  const bool starts = p.start.values != nullptr;
  if (!kTurned && p.relu == Relu::kForward) return finish(true, Relu::kForward);
  if (!kTurned && p.relu == Relu::kBackward) return finish(false, Relu::kBackward);
  starts ? finish(true, Relu::kNone) : finish(false, Relu::kNone);
}

// Does the columns from `column` on, for as long as they reach the last of kVectors. A tile goes
// through all stretches while its sums are in cache.
template <bool kTurned, bool kInHalves, size_t kRows, size_t kVectors>
HWY_NOINLINE size_t MultiplyByteColumns(std::span<const ByteProduct> stretches, size_t rows,
                                        size_t columns, size_t column) {
  constexpr size_t kColumns = kVectors * kLaneCount;
  for (; column + kColumns - kLaneCount < columns; column += kColumns) {
    size_t row = 0;
    for (; row + kRows <= rows; row += kRows) {
      for (const ByteProduct& p : stretches)
        MultiplyByteTile<kTurned, kInHalves, kRows, kVectors>(p, row, column);
    }
    for (; row < rows; row += 2) {  // The grids have room for an even number.
      for (const ByteProduct& p : stretches)
        MultiplyByteTile<kTurned, kInHalves, 2, kVectors>(p, row, column);
    }
  }
  return column;
}

template <bool kTurned, bool kInHalves>
void MultiplyStretches(std::span<const ByteProduct> stretches, size_t rows, size_t columns) {
  constexpr bool kWide = kLaneCount == 16;  // AVX-512 has 32 registers, and the others 16.
  constexpr size_t kRows = kWide || kInHalves ? 6 : 4;
  constexpr size_t kVectors = kWide ? 4 : 2;
  const size_t column =
      MultiplyByteColumns<kTurned, kInHalves, kRows, kVectors>(stretches, rows, columns, 0);
  MultiplyByteColumns<kTurned, kInHalves, 8, 1>(stretches, rows, columns, column);
}

// Stretches of both kinds may follow each other in a pile.
template <bool kTurned>
void MultiplyAllStretches(std::span<const ByteProduct> stretches, size_t rows, size_t columns) {
  while (!stretches.empty()) {
    const bool in_halves = SumsInHalves(stretches[0].words);
    size_t alike = 1;
    while (alike < stretches.size() && SumsInHalves(stretches[alike].words) == in_halves) ++alike;
    (in_halves ? MultiplyStretches<kTurned, NJ_HAS_AVX2>
               : MultiplyStretches<kTurned, false>)(stretches.first(alike), rows, columns);
    stretches = stretches.subspan(alike);
  }
}

}  // namespace

void PackRightBytesOnTarget(ListedRows matrix, Turned turned, Factor& right) {
  const auto row_at = [rows = matrix.rows.data()](size_t row) { return rows[row]; };
  const size_t rows = matrix.rows.size();
  if (turned == Turned::kNo) {
    right.depth = 0;
    right.room = rows;
    constexpr size_t kFarAhead = 389;  // It has no factor in common with the dither's period.
    RoundColumns<true>(row_at, rows, matrix.columns, right.packings++ * kFarAhead, right);
  } else {
    const size_t words = WordsOfDepth(matrix.columns);
    right.places = rows;
    right.depth = 4 * words;
    right.stretches = {words};
    right.scales.assign(PadTo(kGridBlock, rows), 0.0F);
    RoundRows<true>(row_at, rows, matrix.columns, right.unturned, right.scales.data());
    std::vector<const float*> places(rows);
    for (size_t row = 0; row < rows; ++row) places[row] = right.unturned.row(row);
    right.packed.Reshape(words, rows);
    TransposeFloats({places, words}, right.packed.row(0), right.packed.step());
  }
  FindFirstSums(right);
}

void PackLeftBytesOnTarget(GridView matrix, Factor& left, Factor* pile) {
  const auto row_at = [matrix](size_t row) { return matrix.row(row); };
  left.places = matrix.rows;
  left.scales.resize(PadTo(kGridBlock, matrix.rows), 0.0F);
  RoundRows<false>(row_at, matrix.rows, matrix.columns, left.packed, left.scales.data());
  if (pile == nullptr) return;
  if (pile->turned == Turned::kYes) {
    return RoundColumns<false>(row_at, matrix.rows, matrix.columns, 0, *pile);
  }
  RoundColumns<true>(row_at, matrix.rows, matrix.columns, pile->depth, *pile);
  FindFirstSums(*pile);
}

void MultiplyBytesOnTarget(const Factor& left, const Factor& right, GridView start, Relu relu,
                           Grid& out) {
  if (left.places == 0 || right.places == 0) return;
  absl::InlinedVector<ByteProduct, 8> stretches;
  for (size_t done = 0; const size_t words : right.stretches) {
    const size_t number = stretches.size();
    stretches.push_back({words, left.packed.row(done), left.packed.step(),
                         &left.scales[number * PadTo(kGridBlock, left.places)],
                         right.packed.row(done), right.packed.step(),
                         &right.scales[number * PadTo(kGridBlock, right.places)],
                         &right.first_sums[number * PadTo(kGridBlock, right.places)], start, relu,
                         out.row(0), out.step()});
    start = out.First(left.places, right.places);
    done += words;
  }
  (left.turned == Turned::kYes ? MultiplyAllStretches<true>
                               : MultiplyAllStretches<false>)(stretches, left.places, right.places);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {
namespace {

HWY_EXPORT(PackRightBytesOnTarget);
HWY_EXPORT(PackLeftBytesOnTarget);
HWY_EXPORT(MultiplyBytesOnTarget);

}  // namespace

const Multiplier kByteMultiplier{
    .name = "bytes",
    .rows_worth_folding = 3.5F,
    .pack_right =
        [](ListedRows matrix, Turned turned, Factor& right) {
          HWY_DYNAMIC_DISPATCH(PackRightBytesOnTarget)(matrix, turned, right);
        },
    .pack_left =
        [](GridView matrix, Factor& left, Factor* pile) {
          HWY_DYNAMIC_DISPATCH(PackLeftBytesOnTarget)(matrix, left, pile);
        },
    .multiply =
        [](const Factor& left, const Factor& right, GridView start, Grid& out) {
          HWY_DYNAMIC_DISPATCH(MultiplyBytesOnTarget)(left, right, start, Relu::kNone, out);
        },
    .folded_words = StripWords::kHalves,
    .multiply_through =
        [](const Factor& left, const Factor& right, GridView start, Relu relu, Grid& out) {
          HWY_DYNAMIC_DISPATCH(MultiplyBytesOnTarget)(left, right, start, relu, out);
        }};

}  // namespace nightjar
#endif
