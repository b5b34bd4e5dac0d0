// Vectors of small whole numbers, which Highway 1.0 cannot multiply. To be included after
// hwy/highway.h, once for each instruction set, which is why the guard toggles.
#if defined(NIGHTJAR_WHOLE_LANES_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NIGHTJAR_WHOLE_LANES_H
#undef NIGHTJAR_WHOLE_LANES_H
#else
#define NIGHTJAR_WHOLE_LANES_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cstdint>

#include "learn/models/deep/grid.h"

#undef NJ_HAS_VNNI
#undef NJ_HAS_AVX2
// Skylake has AVX-512 without VNNI, so Multipliers() offers it no whole numbers.
#define NJ_HAS_VNNI (HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3)
#define NJ_HAS_AVX2 (HWY_ARCH_X86 && HWY_TARGET == HWY_AVX2)

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<float, kGridLanes> kFloats;
inline constexpr hn::CappedTag<int32_t, kGridLanes> kWords;
using Floats = hn::Vec<decltype(kFloats)>;
using Words = hn::Vec<decltype(kWords)>;
inline constexpr size_t kLaneCount = hn::MaxLanes(kFloats);

// AVX2 is quickest if it adds four products of bytes in 16 bits, which leaves each byte 7.
inline constexpr int kLargestByte = NJ_HAS_AVX2 ? 63 : 127;

// Grids hold words as floats.
HWY_INLINE Words LoadWords(const float* from) {
  return hn::BitCast(kWords, hn::Load(kFloats, from));
}
HWY_INLINE Words SpreadWord(const float* from) {
  return hn::BitCast(kWords, hn::Set(kFloats, *from));
}
HWY_INLINE Words SetWords(uint32_t word) { return hn::Set(kWords, static_cast<int32_t>(word)); }

// The values from `first` on, with zeros from `end` on.
HWY_INLINE Floats LoadBefore(const float* values, size_t first, size_t end) {
  if (first + kLaneCount <= end) [[likely]]
    return hn::LoadU(kFloats, values + first);
  if (first >= end) return hn::Zero(kFloats);
#if NJ_HAS_VNNI || NJ_HAS_AVX2
  return hn::MaskedLoad(hn::FirstN(kFloats, end - first), kFloats, values + first);
#else
  float some[kLaneCount] = {};
  std::copy(values + first, values + end, some);
  return hn::LoadU(kFloats, some);
#endif
}

// The bits of the larger magnitude. Magnitudes rank like their bits, and NaN highest.
HWY_INLINE Words Larger(Words largest, Floats values) {
  return hn::Max(largest, hn::BitCast(kWords, hn::Abs(values)));
}

// kWholeZero plus the nearest whole number, for values of less than 2^22.
inline constexpr uint32_t kWholeZero = 0x4b400000;
HWY_INLINE Words Whole(Floats values) {
  return hn::BitCast(kWords, hn::Add(values, hn::BitCast(kFloats, SetWords(kWholeZero))));
}

// Each half of a word is added by itself, and wraps around.
HWY_INLINE Words AddHalves(Words a, Words b) {
#if HWY_TARGET == HWY_SCALAR
  const Words signs = SetWords(0x80008000);
  return hn::Xor(hn::Add(hn::AndNot(signs, a), hn::AndNot(signs, b)),
                 hn::And(signs, hn::Xor(a, b)));
#else
  const hn::Repartition<int16_t, decltype(kWords)> halves;
  return hn::BitCast(kWords, hn::Add(hn::BitCast(halves, a), hn::BitCast(halves, b)));
#endif
}

// Adds to each sum the products of the two halves of `x` with those of `y`.
HWY_INLINE Words AddHalfProducts(Words sums, Words x, Words y) {
#if NJ_HAS_VNNI
  asm("vpdpwssd %2, %1, %0" : "+v"(sums.raw) : "v"(x.raw), "v"(y.raw));
#elif NJ_HAS_AVX2
  // Left to itself, GCC multiplies a whole tile first, and spills the products.
  asm volatile("vpaddd %1, %0, %0" : "+x"(sums.raw) : "x"(_mm256_madd_epi16(x.raw, y.raw)));
#else
  const auto low = [](Words words)
                       HWY_ATTR { return hn::ShiftRight<16>(hn::ShiftLeft<16>(words)); };
  sums = hn::Add(sums, hn::Add(hn::Mul(low(x), low(y)),
                               hn::Mul(hn::ShiftRight<16>(x), hn::ShiftRight<16>(y))));
#endif
  return sums;
}

inline constexpr uint32_t kEachHalf = 0x00010001;

HWY_INLINE Words SumOfHalves(Words halves) {
#if NJ_HAS_AVX2
  return {_mm256_madd_epi16(halves.raw, SetWords(kEachHalf).raw)};
#else
  return AddHalfProducts(hn::Zero(kWords), halves, SetWords(kEachHalf));
#endif
}

// Adds to each sum the products of the four bytes of `x`, which have no sign, with those of `y`.
HWY_INLINE Words AddByteProducts(Words sums, Words x, Words y) {
#if NJ_HAS_VNNI
  asm("vpdpbusd %2, %1, %0" : "+v"(sums.raw) : "v"(x.raw), "v"(y.raw));
#else
  for (int shift = 0; shift < 32; shift += 8) {
    const Words of_x = hn::And(hn::ShiftRightSame(x, shift), SetWords(255));
    sums = hn::Add(sums, hn::Mul(of_x, hn::ShiftRight<24>(hn::ShiftLeftSame(y, 24 - shift))));
  }
#endif
  return sums;
}

HWY_INLINE Words AddByteProducts(Words sums, Words x, Words y, Words next_x, Words next_y) {
#if NJ_HAS_AVX2
  const __m256i halves = _mm256_add_epi16(_mm256_maddubs_epi16(x.raw, y.raw),
                                          _mm256_maddubs_epi16(next_x.raw, next_y.raw));
  return AddHalfProducts(sums, Words{halves}, SetWords(kEachHalf));
#else
  return AddByteProducts(AddByteProducts(sums, x, y), next_x, next_y);
#endif
}

// Adds to each half of a sum the products of the two bytes in that half, and wraps around.
HWY_INLINE Words AddBytePairs(Words halves, Words x, Words y) {
#if NJ_HAS_AVX2
  asm volatile("vpaddw %1, %0, %0" : "+x"(halves.raw) : "x"(_mm256_maddubs_epi16(x.raw, y.raw)));
#else
  const Words low = AddByteProducts(hn::Zero(kWords), hn::And(x, SetWords(0xffff)), y);
  const Words high = AddByteProducts(hn::Zero(kWords), hn::And(x, SetWords(0xffff0000)), y);
  halves = AddHalves(halves, hn::Or(hn::And(low, SetWords(0xffff)), hn::ShiftLeft<16>(high)));
#endif
  return halves;
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
