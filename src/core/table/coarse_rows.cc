#include "core/table/coarse_rows.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/numbers.h"
#include "base/prefetch.h"
#include "base/status.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/table/coarse_rows.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kRun = CoarseShape::kRun;
constexpr size_t kHalfRun = kRun / 2;

using Floats = hn::CappedTag<float, kHalfRun>;
using Integers = hn::RebindToSigned<Floats>;
using Octets = hn::Rebind<uint8_t, Floats>;

HWY_INLINE hn::Vec<Floats> LoadValues(const float* from) { return hn::LoadU(Floats(), from); }
HWY_INLINE hn::Vec<Floats> LoadValues(const uint16_t* from) {
  const auto narrow = hn::LoadU(hn::Rebind<uint16_t, Floats>(), from);
  return hn::BitCast(Floats(), hn::ShiftLeft<16>(hn::PromoteTo(Integers(), narrow)));
}
HWY_INLINE uint16_t AsBfloat16(float value) { return ToBfloat16(value); }
HWY_INLINE uint16_t AsBfloat16(uint16_t value) { return value; }

// Gives a row's values after its biases as whole runs, with zeros at their end if need be.
template <typename Value>
class WholeRuns {
 public:
  HWY_INLINE explicit WholeRuns(CoarseShape shape)
      : shape_(shape), padded_(shape.others % kRun == 0 ? 0 : shape.runs() * kRun) {}

  HWY_INLINE const Value* Of(const Value* row) {
    if (shape_.others % kRun == 0) return row + shape_.biases;
    std::copy_n(row + shape_.biases, shape_.others, padded_.data());
    return padded_.data();
  }

 private:
  const CoarseShape shape_;
  std::vector<Value> padded_;
};

// The nibble of the nearest odd multiple. `inverse` is that of twice the scale.
HWY_INLINE hn::Vec<Integers> NibblesOf(hn::Vec<Floats> values, float inverse) {
  const auto halves = hn::Mul(values, hn::Set(Floats(), inverse));
  return hn::ConvertTo(Integers(), hn::Add(halves, hn::Set(Floats(), 8.0F)));
}

// For at most kCoarseBatch rows, whose divisions are done together.
template <typename Value>
HWY_INLINE void EncodeNibblesAs(CoarseShape shape, std::span<char* const> rows, char* out) {
  constexpr float kSmallestScale = 1e-30F;  // Its inverse is finite.
  const auto row_at = [&](size_t i) { return reinterpret_cast<const Value*>(rows[i]); };
  WholeRuns<Value> runs(shape);
  int32_t largest[kCoarseBatch] = {};  // Magnitudes rank like their bits.
  for (size_t row = 0; row < rows.size(); ++row) {
    const Value* const values = runs.Of(row_at(row));
    auto most = hn::Zero(Integers());
    for (size_t i = 0; i < shape.runs() * kRun; i += hn::Lanes(Floats())) {
      most = hn::Max(most, hn::BitCast(Integers(), hn::Abs(LoadValues(values + i))));
    }
    largest[row] = hn::GetLane(hn::MaxOfLanes(Integers(), most));
  }
  uint16_t scales[kCoarseBatch];
  float inverses[kCoarseBatch];
  for (size_t row = 0; row < kCoarseBatch; ++row) {
    // Rounded down, so that 15 times it is finite. The largest value is still below 16 times it.
    scales[row] = std::bit_cast<uint32_t>(std::bit_cast<float>(largest[row]) * (1.0F / 15)) >> 16;
    inverses[row] = 0.5F / (FromBfloat16(scales[row]) + kSmallestScale);
  }
  for (size_t row = 0; row < rows.size(); ++row, out += shape.nibble_row_bytes()) {
    const Value* const biases = row_at(row);
    const Value* const values = runs.Of(biases);
    auto* const halves = reinterpret_cast<uint16_t*>(out);
    for (size_t i = 0; i < shape.biases; ++i) halves[i] = AsBfloat16(biases[i]);
    halves[shape.biases] = scales[row];
    auto* const nibbles = reinterpret_cast<uint8_t*>(halves + shape.biases + 1);
    for (size_t run = 0; run < shape.runs(); ++run) {
      for (size_t i = 0; i < kHalfRun; i += hn::Lanes(Floats())) {
        const auto low = NibblesOf(LoadValues(values + run * kRun + i), inverses[row]);
        const auto high = NibblesOf(LoadValues(values + run * kRun + kHalfRun + i), inverses[row]);
        hn::StoreU(hn::DemoteTo(Octets(), hn::Or(low, hn::ShiftLeft<4>(high))), Octets(),
                   nibbles + run * kHalfRun + i);
      }
    }
  }
}

void EncodeNibbleRowsKernel(CoarseShape shape, std::span<char* const> rows, bool bfloat16,
                            char* out) {
  if (shape == kUsualShape) {
    return bfloat16 ? EncodeNibblesAs<uint16_t>(kUsualShape, rows, out)
                    : EncodeNibblesAs<float>(kUsualShape, rows, out);
  }
  bfloat16 ? EncodeNibblesAs<uint16_t>(shape, rows, out) : EncodeNibblesAs<float>(shape, rows, out);
}

HWY_INLINE hn::Vec<Floats> ValuesOf(hn::Vec<Integers> nibbles, float scale) {
  const auto odd = hn::Sub(hn::Add(nibbles, nibbles), hn::Set(Integers(), 15));
  return hn::Mul(hn::ConvertTo(Floats(), odd), hn::Set(Floats(), scale));
}

HWY_INLINE void DecodeNibblesAs(CoarseShape shape, std::span<char* const> rows, float* out) {
  const bool whole = shape.others % kRun == 0;
  std::vector<float> padded(whole ? 0 : shape.runs() * kRun);
  for (const char* const row : rows) {
    // Each shard's reply is a stream, and there are more than the processor can follow.
    Prefetch(row, 2 * kCacheLine);
    Prefetch(out, 32 * shape.width(), shape.width());
    const auto* const halves = reinterpret_cast<const uint16_t*>(row);
    for (size_t i = 0; i < shape.biases; ++i) out[i] = FromBfloat16(halves[i]);
    const float scale = FromBfloat16(halves[shape.biases]);
    const auto* const nibbles = reinterpret_cast<const uint8_t*>(halves + shape.biases + 1);
    float* const values = whole ? out + shape.biases : padded.data();
    for (size_t run = 0; run < shape.runs(); ++run) {
      for (size_t i = 0; i < kHalfRun; i += hn::Lanes(Floats())) {
        const auto both =
            hn::PromoteTo(Integers(), hn::LoadU(Octets(), nibbles + run * kHalfRun + i));
        float* const low = values + run * kRun + i;
        hn::StoreU(ValuesOf(hn::And(both, hn::Set(Integers(), 15)), scale), Floats(), low);
        hn::StoreU(ValuesOf(hn::ShiftRight<4>(both), scale), Floats(), low + kHalfRun);
      }
    }
    if (!whole) std::copy_n(values, shape.others, out + shape.biases);
    out += shape.width();
  }
}

void DecodeNibbleRowsKernel(CoarseShape shape, std::span<char* const> rows, float* out) {
  if (shape == kUsualShape) return DecodeNibblesAs(kUsualShape, rows, out);
  DecodeNibblesAs(shape, rows, out);
}

// Gives a gradient's values after its biases, rotated. They also become 4 times as long.
class Rotation {
 public:
  HWY_INLINE Rotation(CoarseShape shape, uint32_t negated) : shape_(shape), runs_(shape) {
    for (size_t i = 0; i < kRun; ++i) factors_[i / 4][i % 4] = (negated >> i & 1) != 0 ? -1 : 1;
  }

  // Hadamard's matrix of 16 is that of 4 applied to the rows of a square, and then to its columns.
  HWY_INLINE void Apply(const float* row, float* out) {
    const float* const values = runs_.Of(row);
    for (size_t at = 0; at < shape_.runs() * kRun; at += kRun) {
      Four rows[4];
      for (size_t i = 0; i < 4; ++i) {
        std::memcpy(&rows[i], values + at + 4 * i, sizeof(Four));
        rows[i] *= factors_[i];
      }
      Mix(rows);
      const Four pairs[] = {__builtin_shufflevector(rows[0], rows[1], 0, 4, 1, 5),
                            __builtin_shufflevector(rows[2], rows[3], 0, 4, 1, 5),
                            __builtin_shufflevector(rows[0], rows[1], 2, 6, 3, 7),
                            __builtin_shufflevector(rows[2], rows[3], 2, 6, 3, 7)};
      Four columns[] = {__builtin_shufflevector(pairs[0], pairs[1], 0, 1, 4, 5),
                        __builtin_shufflevector(pairs[0], pairs[1], 2, 3, 6, 7),
                        __builtin_shufflevector(pairs[2], pairs[3], 0, 1, 4, 5),
                        __builtin_shufflevector(pairs[2], pairs[3], 2, 3, 6, 7)};
      Mix(columns);
      for (size_t i = 0; i < 4; ++i) std::memcpy(out + at + 4 * i, &columns[i], sizeof(Four));
    }
  }

 private:
  // Highway's scalar target has no vector of a fixed length.
  using Four [[gnu::vector_size(4 * sizeof(float))]] = float;

  static HWY_INLINE void Mix(Four (&all)[4]) {
    const Four pairs[] = {all[0] + all[1], all[0] - all[1], all[2] + all[3], all[2] - all[3]};
    all[0] = pairs[0] + pairs[2];
    all[1] = pairs[1] + pairs[3];
    all[2] = pairs[0] - pairs[2];
    all[3] = pairs[1] - pairs[3];
  }

  const CoarseShape shape_;
  WholeRuns<float> runs_;
  Four factors_[4] = {};
};

// Of a rotated gradient.
struct Sums {
  float squares;
  float sizes;

  // With this scale, the signs go as far along the gradient as the gradient itself.
  HWY_INLINE float scale() const { return squares / std::max(kRun * sizes, 1e-30F); }
};

HWY_INLINE Sums SumsOf(CoarseShape shape, const float* values) {
  auto squares = hn::Zero(Floats());
  auto sizes = hn::Zero(Floats());
  for (size_t i = 0; i < shape.runs() * kRun; i += hn::Lanes(Floats())) {
    const auto size = hn::Abs(LoadValues(values + i));
    squares = hn::MulAdd(size, size, squares);
    sizes = hn::Add(sizes, size);
  }
  return {hn::GetLane(hn::SumOfLanes(Floats(), squares)),
          hn::GetLane(hn::SumOfLanes(Floats(), sizes))};
}

// The nearest. That of a value that is not finite is kFiniteRanks or more.
HWY_INLINE uint32_t RankOf(float value) {
  constexpr uint32_t kHalf = 1U << (SignCoding::kRankShift - 1);
  return ((std::bit_cast<uint32_t>(value) & INT32_MAX) + kHalf) >> SignCoding::kRankShift;
}

// Only the digits of some values count, so a unit that is a power of 2 changes nothing.
uint16_t DrawFrom(std::span<const float> gradients) {
  constexpr uint32_t kDigits = 0x7fffff;
  uint64_t draw = gradients.size();
  for (size_t i = 0; i < gradients.size(); i += gradients.size() / 64 + 1) {
    draw = Mix64(draw + (std::bit_cast<uint32_t>(gradients[i]) & kDigits));
  }
  return draw;
}

// Signs add 57% to the squares of a normal gradient, as noise. With this share, the noise of a
// whole push is under 2% of its squares. Four times that cost about 0.1% of loss.
constexpr double kSmallShare = 1.0 / 32;

SignCoding ChooseCodingKernel(CoarseShape shape, std::span<const float> gradients) {
  constexpr size_t kSampledRows = 4096;
  std::vector<double> by_scale(SignCoding::kFiniteRanks);
  const uint32_t negated = DrawFrom(gradients);
  Rotation rotation(shape, negated);
  std::vector<float> rotated(shape.runs() * kRun);
  double squares = 0;
  const size_t rows = gradients.size() / shape.width();
  for (size_t i = 0, step = rows / kSampledRows + 1; i < rows; i += step) {
    const float* const row = &gradients[i * shape.width()];
    Prefetch(row, 8 * step * shape.width(), shape.width());
    rotation.Apply(row, rotated.data());
    const Sums sums = SumsOf(shape, rotated.data());
    const uint32_t rank = RankOf(sums.scale());
    if (rank >= by_scale.size()) continue;
    by_scale[rank] += sums.squares;
    squares += sums.squares;
  }
  uint32_t highest = SignCoding::kScaleRanks;
  double left = kSmallShare * squares;
  for (uint32_t rank = 0; rank < SignCoding::kFiniteRanks - 1 && by_scale[rank] <= left; ++rank) {
    left -= by_scale[rank];
    highest = std::max(highest, rank);
  }
  return {highest - SignCoding::kScaleRanks, negated};
}

// The byte for a scale, or kIsLarge if its rank is not among those that the byte can hold.
HWY_INLINE uint32_t ByteOfScale(Sums sums, uint32_t floor) {
  const uint32_t above = RankOf(sums.scale()) - floor;
  return sums.sizes == 0 ? 0 : above - 1 < SignCoding::kScaleRanks ? above : kIsLarge;
}

HWY_INLINE void WriteSigns(CoarseShape shape, const float* rotated, uint8_t* out) {
  for (size_t byte = 0; byte < 2 * shape.runs(); ++byte) {
    uint64_t signs = 0;
    for (size_t i = 0; i < kHalfRun; i += hn::Lanes(Floats())) {
      const auto some = LoadValues(rotated + byte * kHalfRun + i);
      signs |= MaskBits(Floats(), hn::Lt(some, hn::Zero(Floats()))) << i;
    }
    out[byte] = signs;
  }
}

// A batch is rotated first, since a wide load just after narrower stores would wait for them. Its
// scales and ranks are then found together.
HWY_INLINE void EncodeSignsAs(CoarseShape shape, SignCoding coding,
                              std::span<const float> gradients, uint8_t* out) {
  const size_t rows = gradients.size() / shape.width();
  const size_t stride = shape.runs() * kRun;
  const size_t row_bytes = shape.sign_row_bytes();
  Rotation rotation(shape, coding.negated);
  std::vector<float> room(kCoarseBatch * stride);
  float* const rotated = room.data();
  for (size_t first = 0; first < rows; first += kCoarseBatch, out += kCoarseBatch * row_bytes) {
    const size_t count = std::min(kCoarseBatch, rows - first);
    const float* const batch = &gradients[first * shape.width()];
    for (size_t i = 0; i < count; ++i) {
      Prefetch(batch, (kCoarseBatch + i) * shape.width(), shape.width());
      rotation.Apply(batch + i * shape.width(), rotated + i * stride);
    }
    Sums sums[kCoarseBatch] = {};
    for (size_t i = 0; i < count; ++i) {
      sums[i] = SumsOf(shape, rotated + i * stride);
      WriteSigns(shape, rotated + i * stride, out + i * row_bytes + shape.scale_offset() + 1);
    }
    uint32_t scales[kCoarseBatch];
    for (size_t i = 0; i < kCoarseBatch; ++i) scales[i] = ByteOfScale(sums[i], coding.scale_floor);
    for (size_t i = 0; i < count; ++i) {
      for (size_t bias = 0; bias < shape.biases; ++bias) {
        const uint16_t rounded = ToBfloat16(batch[i * shape.width() + bias]);
        std::memcpy(out + i * row_bytes + bias * sizeof rounded, &rounded, sizeof rounded);
      }
      out[i * row_bytes + shape.scale_offset()] = scales[i];
    }
  }
}

void EncodeSignRowsKernel(CoarseShape shape, SignCoding coding, std::span<const float> gradients,
                          uint8_t* out) {
  if (shape == kUsualShape) return EncodeSignsAs(kUsualShape, coding, gradients, out);
  EncodeSignsAs(shape, coding, gradients, out);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(EncodeNibbleRowsKernel);
HWY_EXPORT(DecodeNibbleRowsKernel);
HWY_EXPORT(ChooseCodingKernel);
HWY_EXPORT(EncodeSignRowsKernel);

void EncodeNibbleRows(CoarseShape shape, std::span<char* const> rows, bool bfloat16, char* out) {
  NJ_CHECK(rows.size() <= kCoarseBatch);
  HWY_DYNAMIC_DISPATCH(EncodeNibbleRowsKernel)(shape, rows, bfloat16, out);
}

void DecodeNibbleRows(CoarseShape shape, std::span<char* const> rows, float* out) {
  HWY_DYNAMIC_DISPATCH(DecodeNibbleRowsKernel)(shape, rows, out);
}

SignCoding ChooseCoding(CoarseShape shape, std::span<const float> gradients) {
  return HWY_DYNAMIC_DISPATCH(ChooseCodingKernel)(shape, gradients);
}

void EncodeSignRows(CoarseShape shape, SignCoding coding, std::span<const float> gradients,
                    uint8_t* out) {
  HWY_DYNAMIC_DISPATCH(EncodeSignRowsKernel)(shape, coding, gradients, out);
}

}  // namespace nightjar
#endif
