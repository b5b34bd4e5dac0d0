#include "data/input/text/field_kernels.h"

#include "data/input/encode/feature_hash.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "data/input/text/field_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"
#include "data/input/text/word_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {

HWY_INLINE Word Mix(Word x) {  // Mix64.
  x = hn::Mul(hn::Xor(x, hn::ShiftRight<30>(x)), Splat(0xbf58476d1ce4e5b9));
  x = hn::Mul(hn::Xor(x, hn::ShiftRight<27>(x)), Splat(0x94d049bb133111eb));
  return hn::Xor(x, hn::ShiftRight<31>(x));
}

// Gives each its HashWord, and returns all the words' bits together.
HWY_INLINE Word HashWords(const uint64_t* words, size_t count, uint64_t seed, Feature* features) {
  Word all = Splat(0);
  ChangeEach(words, features, count, [&](Word word, size_t) HWY_ATTR {
    all = hn::Or(all, word);
    return Mix(hn::Xor(word, Splat(seed)));
  });
  return all;
}

// The rows whose words pass `test`.
HWY_INLINE RowMask FindEach(const uint64_t* words, size_t count, auto test) {
  RowMask found = 0;
  for (size_t row = 0; row < count; row += hn::Lanes(Words())) {
    found |= MaskBits(Words(), test(hn::LoadU(Words(), words + row))) << row;
  }
  return found & LowBits(count);
}

// Not 0 if the word holds a point. That becomes a zero byte, which alone borrows when 1 is taken
// from each.
HWY_INLINE Word Points(Word word) {
  const Word other = hn::Xor(word, Splat(0x2e2e2e2e2e2e2e2e));
  return hn::And(hn::AndNot(other, hn::Sub(other, Splat(0x0101010101010101))),
                 Splat(0x8080808080808080));
}

HWY_INLINE hn::Mask<Words> HasNoLetter(Word first) {
  return hn::Eq(hn::And(first, Splat(0xc0)), Splat(0));
}

HWY_INLINE hn::Mask<Words> MayBeRespelt(Word word) {
  const auto backslash = hn::Eq(hn::And(word, Splat(0xff)), Splat('\\'));
  return hn::Or(hn::AndNot(hn::Eq(Points(word), Splat(0)), HasNoLetter(word)), backslash);
}

void HashPlainTextsKernel(std::span<const PlainTexts> columns, size_t count) {
  for (const auto [words, seed, features] : columns)
    HashWords(words->data(), count, seed, features);
}

RowMask HashShortTextsKernel(const FieldWords& words, size_t count, uint64_t seed, bool respelt,
                             Feature* features) {
  const Word all = HashWords(words.data(), count, seed, features);
  const auto is_long = [](Word word) HWY_ATTR { return hn::Eq(word, Splat(kLongField)); };
  RowMask left = hn::AllFalse(Words(), is_long(all)) ? 0 : FindEach(words.data(), count, is_long);
  if (respelt)
    left |= FindEach(words.data(), count, [](Word word) HWY_ATTR { return MayBeRespelt(word); });
  return left;
}

RowMask HashLongTextsKernel(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                            bool respelt, Feature* features) {
  static_assert(kLongestVectorText <= kRecordPadding);
  HWY_ALIGN uint64_t pairs[kBatchRecords];
  HWY_ALIGN uint64_t words[kBatchRecords];
  LoadEach(table, field, count, pairs, words);
  const auto find_longer = [&](size_t length) HWY_ATTR {
    RowMask found = 0;
    for (size_t row = 0; row < count; row += hn::Lanes(Words())) {
      found |= MaskBits(Words(), IsLongerThan(SpanOf(pairs + row), length)) << row;
    }
    return found & LowBits(count);
  };
  const auto trim = [&](size_t offset) HWY_ATTR {
    ChangeEach(words, words, count, [&](Word word, size_t row) HWY_ATTR {
      return Trim(word, SpanOf(pairs + row), offset);
    });
  };
  RowMask left = find_longer(kLongestVectorText);
  RowMask like_numbers = 0;
  trim(0);
  if (respelt) {
    left |= FindEach(words, count, [](Word word) HWY_ATTR { return MayBeRespelt(word); });
    like_numbers = FindEach(words, count, [](Word word) HWY_ATTR { return HasNoLetter(word); });
  }
  HashWords(words, count, seed, features);
  for (size_t offset = 8; (find_longer(offset) & ~left) != 0; offset += 8) {
    const char* const text = table.text + offset;
    HWY_UNROLL(8)
    for (size_t row = 0; row < count; ++row) {
      uint64_t word = 0;
      std::memcpy(&word, text + static_cast<uint32_t>(pairs[row]), sizeof word);
      asm("" : "+r"(word));
      words[row] = word;
    }
    trim(offset);
    if (like_numbers != 0) {
      left |= like_numbers & FindEach(words, count, [](Word word) HWY_ATTR {
                return hn::Ne(Points(word), Splat(0));
              });
    }
    ChangeEach(features, features, count, [&](Word hash, size_t row) HWY_ATTR {
      const Word word = hn::Load(Words(), words + row);
      return hn::IfThenElse(hn::Eq(word, Splat(0)), hash, Mix(hn::Xor(hash, word)));
    });
  }
  return left;
}

using Doubles = hn::RebindToFloat<Words>;

// What HashNumber hashes, for a number that is not -0.
HWY_INLINE Word BucketOf(hn::Vec<Doubles> number, std::span<const double> cuts,
                         uint32_t octave_bits) {
  const Word top = hn::ShiftRight<51>(hn::BitCast(Words(), number));
  const auto two_or_three = hn::Eq(hn::And(top, Splat(0xffe)), Splat(0x800));
  Word bucket = hn::Or(top, hn::IfThenZeroElse(two_or_three, Splat(1)));
  bucket = hn::OrAnd(bucket, hn::BitCast(Words(), number), Splat(OctaveMask(octave_bits)));
  for (const double cut : cuts) {
    const auto reached = hn::RebindMask(Words(), hn::Ge(number, hn::Set(Doubles(), cut)));
    bucket = hn::Add(bucket, hn::IfThenElseZero(reached, Splat(1 << kCutsShift)));
  }
  return bucket;
}

#if HWY_TARGET == HWY_SCALAR
template <bool kDecimals>
RowMask ReadNumbers(const FieldWords& /*words*/, size_t count, uint64_t* out, auto /*convert*/) {
  std::fill_n(out, kBatchRecords, 0);
  return LowBits(count);
}
#else
// The value of 8 digits, the first in the lowest byte: pairs, then fours, then all.
HWY_INLINE Word JoinDigits(Word digits) {
  const hn::Repartition<uint16_t, Words> pairs;
  const hn::Repartition<uint32_t, Words> fours;
#if HWY_TARGET <= HWY_AVX3
  const hn::Vec512<uint32_t> four{
      _mm512_madd_epi16(_mm512_maddubs_epi16(digits.raw, hn::Set(pairs, 10 + (1 << 8)).raw),
                        hn::Set(fours, 100 + (1 << 16)).raw)};
#else
  const auto pair =
      hn::ShiftRight<8>(hn::Mul(hn::BitCast(pairs, digits), hn::Set(pairs, 1 + (10 << 8))));
  const auto four =
      hn::ShiftRight<16>(hn::Mul(hn::BitCast(fours, pair), hn::Set(fours, 1 + (100 << 16))));
#endif
  return hn::Add(hn::MulEven(four, hn::Set(fours, 10000)),
                 hn::ShiftRight<32>(hn::BitCast(Words(), four)));
}

using Chars = hn::Repartition<uint8_t, Words>;

// How many bits the zero bytes that pad the word have.
HWY_INLINE Word SpareBits(Word word) {
#if HWY_TARGET <= HWY_AVX3
  Word leading_zeros;  // Every AVX-512 processor can count them, but Highway does not tell GCC.
  asm("vplzcntq %1, %0" : "=v"(leading_zeros.raw) : "v"(word.raw));
  return hn::AndNot(Splat(7), leading_zeros);
#else
  const auto unused = hn::Eq(hn::BitCast(Chars(), word), hn::Zero(Chars()));
  return hn::SumsOf8(hn::IfThenElseZero(unused, hn::Set(Chars(), 8)));
#endif
}

// The digits' values, moved up to the last byte. Any other character gives more than 9.
HWY_INLINE Word AlignDigits(Word word) {
  const Word digits = hn::Xor(word, Splat(0x3030303030303030));
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_sllv_epi64(digits.raw, SpareBits(word).raw)};  // A shift of 64 gives 0.
#else
  return hn::IfThenZeroElse(hn::Eq(word, Splat(0)),
                            hn::Shl(digits, hn::And(SpareBits(word), Splat(63))));
#endif
}

// 2^52 + value has the value as its mantissa, which converts it on any processor.
HWY_INLINE hn::Vec<Doubles> ValueOfDigits(Word digits) {
  const auto magic = hn::Set(Doubles(), 0x1p52);
  return hn::Sub(hn::Or(hn::BitCast(Doubles(), JoinDigits(digits)), magic), magic);
}

// Both operands of the division are exact, so it rounds as a parser must.
HWY_INLINE hn::Vec<Doubles> ReadDecimal(Word word, Word& digits) {
  const auto negative = hn::Eq(hn::And(word, Splat(0xff)), Splat('-'));
  const Word rest = hn::IfThenElse(negative, hn::ShiftRight<8>(word), word);
  const Word points = hn::BitCast(
      Words(), hn::VecFromMask(Chars(), hn::Eq(hn::BitCast(Chars(), rest), hn::Set(Chars(), '.'))));
  const Word whole = hn::AndNot(points, hn::Sub(points, Splat(1)));  // The bytes before a point.
  const Word fraction = hn::AndNot(whole, hn::ShiftRight<8>(rest));
  const Word joined = hn::Or(hn::And(rest, whole), fraction);
  digits = hn::IfThenElse(hn::Eq(joined, Splat(0)), word, AlignDigits(joined));
  const auto no_decimal = hn::Eq(hn::BitCast(Chars(), fraction), hn::Zero(Chars()));
  const Word decimals = hn::SumsOf8(hn::IfThenZeroElse(no_decimal, hn::Set(Chars(), 8)));
  const auto size =
      hn::Div(ValueOfDigits(digits), ValueOfDigits(hn::Shr(Splat(uint64_t{1} << 56), decimals)));
  return hn::IfThenElse(hn::RebindMask(Doubles(), negative), hn::Sub(hn::Zero(Doubles()), size),
                        size);
}

// Writes `convert(number, word)` for each. The number is 0 for an empty field, and never -0.
// Returns the rows that hold anything but digits and, with kDecimals, a minus sign and a point.
template <bool kDecimals>
HWY_INLINE RowMask ReadNumbers(const FieldWords& words, size_t count, uint64_t* out, auto convert) {
  const auto read = [](Word word, Word & digits) HWY_ATTR __attribute__((always_inline)) {
    digits = AlignDigits(word);
    return kDecimals ? ReadDecimal(word, digits) : ValueOfDigits(digits);
  };
  const auto has_fault = [](Word digits) HWY_ATTR {
    const auto excess = hn::SaturatedSub(hn::BitCast(Chars(), digits), hn::Set(Chars(), 9));
    return hn::Ne(hn::BitCast(Words(), excess), Splat(0));
  };
  auto highest = hn::Zero(Chars());
  ChangeEach(
      words.data(), out, count, [&](Word word, size_t) HWY_ATTR __attribute__((always_inline)) {
        Word digits;
        const auto number = read(word, digits);
        highest = hn::Max(highest, hn::BitCast(Chars(), digits));
        return convert(number, word);
      });
  if (hn::AllFalse(Words(), has_fault(hn::BitCast(Words(), highest)))) return 0;
  return FindEach(words.data(), count, [&](Word word) HWY_ATTR {
    Word digits;
    read(word, digits);
    return has_fault(digits);
  });
}
#endif

// Counts take a third of the work of decimals.
HWY_INLINE RowMask ReadAnyNumbers(const FieldWords& words, size_t count, uint64_t* out,
                                  auto convert) {
  // Of the two bits that every digit has, a point and a sign have only the higher.
  const bool begins_with_count = (words[0] & ~words[0] << 1 & 0x2020202020202020) == 0;
  if (begins_with_count && ReadNumbers<false>(words, count, out, convert) == 0) return 0;
  return ReadNumbers<true>(words, count, out, convert);
}

RowMask FindEmptyKernel(const FieldWords& words, size_t count) {
  return FindEach(words.data(), count, [](Word word) HWY_ATTR { return hn::Eq(word, Splat(0)); });
}

RowMask HashShortNumbersKernel(const FieldWords& words, size_t count, uint64_t seed,
                               std::span<const double> cuts, uint32_t octave_bits,
                               Feature* features) {
  HWY_ALIGN uint64_t buckets[kBatchRecords];
  const auto read = [&](std::span<const double> cuts) HWY_ATTR __attribute__((always_inline)) {
    return ReadAnyNumbers(
        words, count, buckets, [cuts, octave_bits](auto number, Word word) HWY_ATTR {
          return hn::IfThenZeroElse(hn::Eq(word, Splat(0)), BucketOf(number, cuts, octave_bits));
        });
  };
  const RowMask left = cuts.empty() ? read({}) : read(cuts);
  HashWords(buckets, count, seed, features);
  return left;
}

RowMask ReadShortNumbersKernel(const FieldWords& words, size_t count, double limit,
                               float* numbers) {
  HWY_ALIGN uint64_t bits[kBatchRecords];
  const RowMask left = ReadAnyNumbers(
      words, count, bits, [](auto number, Word) HWY_ATTR { return hn::BitCast(Words(), number); });
  if (left == LowBits(count)) return left;
  const hn::Rebind<float, Doubles> floats;
  for (size_t row = 0; row < count; row += hn::Lanes(Words())) {
    const auto number = hn::BitCast(Doubles(), hn::Load(Words(), bits + row));
    hn::StoreU(hn::DemoteTo(floats, number), floats, numbers + row);
  }
  return left | FindEmptyKernel(words, count) | FindEach(bits, count, [&](Word number) HWY_ATTR {
           return hn::RebindMask(
               Words(), hn::Gt(hn::Abs(hn::BitCast(Doubles(), number)), hn::Set(Doubles(), limit)));
         });
}

RowMask HashShortIndicesKernel(const FieldWords& words, size_t count, uint64_t seed,
                               Feature* features) {
  const RowMask left = ReadNumbers<false>(words, count, features, [](auto number, Word) HWY_ATTR {
    const auto magic = hn::Set(Doubles(), 0x1p52);
    return hn::BitCast(Words(), hn::Xor(hn::Add(number, magic), magic));
  });
  HashWords(features, count, seed, features);
  return left | FindEmptyKernel(words, count);
}

void HashNumbersKernel(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts,
                       uint32_t octave_bits) {
  for (size_t row = count; row % hn::Lanes(Words()) != 0; ++row) words[row] = 0;
  ChangeEach(words, words, count, [&](Word bits, size_t) HWY_ATTR {
    const auto number = hn::Add(hn::BitCast(Doubles(), bits), hn::Zero(Doubles()));  // -0 + 0 is 0.
    return BucketOf(number, cuts, octave_bits);
  });
  HashWords(words, count, seed, words);
}

}  // namespace
}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(FindEmptyKernel);
HWY_EXPORT(HashPlainTextsKernel);
HWY_EXPORT(HashShortTextsKernel);
HWY_EXPORT(HashLongTextsKernel);
HWY_EXPORT(HashShortNumbersKernel);
HWY_EXPORT(HashShortIndicesKernel);
HWY_EXPORT(ReadShortNumbersKernel);
HWY_EXPORT(HashNumbersKernel);

RowMask FindEmpty(const FieldWords& words, size_t count) {
  return HWY_DYNAMIC_DISPATCH(FindEmptyKernel)(words, count);
}

void HashPlainTexts(std::span<const PlainTexts> columns, size_t count) {
  HWY_DYNAMIC_DISPATCH(HashPlainTextsKernel)(columns, count);
}

RowMask HashShortTexts(const FieldWords& words, size_t count, uint64_t seed, bool respelt,
                       Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortTextsKernel)(words, count, seed, respelt, features);
}

RowMask HashLongTexts(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                      bool respelt, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashLongTextsKernel)(table, field, count, seed, respelt, features);
}

RowMask HashShortNumbers(const FieldWords& words, size_t count, uint64_t seed,
                         std::span<const double> cuts, uint32_t octave_bits, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortNumbersKernel)(words, count, seed, cuts, octave_bits,
                                                      features);
}

RowMask HashShortIndices(const FieldWords& words, size_t count, uint64_t seed, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortIndicesKernel)(words, count, seed, features);
}

RowMask ReadShortNumbers(const FieldWords& words, size_t count, double limit, float* numbers) {
  return HWY_DYNAMIC_DISPATCH(ReadShortNumbersKernel)(words, count, limit, numbers);
}

void HashNumbers(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts,
                 uint32_t octave_bits) {
  HWY_DYNAMIC_DISPATCH(HashNumbersKernel)(words, count, seed, cuts, octave_bits);
}

}  // namespace nightjar
#endif
