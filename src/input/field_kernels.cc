#include "input/field_kernels.h"

#include "input/feature_hash.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/field_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<uint64_t, 8>;
using Word = hn::Vec<Words>;

HWY_INLINE Word Splat(uint64_t value) { return hn::Set(Words(), value); }

HWY_INLINE RowMask BitsOf(hn::Mask<Words> mask) {
  uint8_t bits[8];
  hn::StoreMaskBits(Words(), mask, bits);
  return bits[0];
}

// The work below is cut into short passes over a batch. In one long chain of multiplications, the
// processor cannot look far enough ahead to overlap one vector with the next.
template <typename Change>
HWY_INLINE void ChangeEach(const uint64_t* from, uint64_t* to, size_t count, Change change) {
  const auto step = [&](size_t row) HWY_ATTR {
    hn::StoreU(change(hn::LoadU(Words(), from + row), row), Words(), to + row);
  };
  if (count > kBatchRecords - hn::Lanes(Words())) {
    HWY_UNROLL(8)
    for (size_t row = 0; row < kBatchRecords; row += hn::Lanes(Words())) step(row);
  } else {
    for (size_t row = 0; row < count; row += hn::Lanes(Words())) step(row);
  }
}

#if HWY_TARGET == HWY_AVX3_DL
// The words of 8 fields of one record, or of the first `fields` of them.
HWY_INLINE __m512i LoadRow(const char* text, const uint32_t* bounds, size_t fields) {
  const hn::Full512<uint8_t> tag;
  const char* const first = text + bounds[0];
  if (HWY_UNLIKELY(bounds[fields] - bounds[0] > 128)) {
    HWY_ALIGN uint64_t words[8] = {};
    for (size_t i = 0; i < fields; ++i) {
      const uint32_t size = bounds[i + 1] - bounds[i] - 1;
      std::memcpy(&words[i], text + bounds[i], sizeof(uint64_t));
      words[i] = size > 8 ? kLongField : _bzhi_u64(words[i], 8 * size);
    }
    return _mm512_load_si512(words);
  }
  // Each byte of a word learns where its field begins and ends, modulo 256.
  const auto in_word = hn::And(hn::Iota(tag, 0), hn::Set(tag, 7));
  const auto own_bound = hn::ShiftLeft<2>(hn::ShiftRight<3>(hn::Iota(tag, 0)));
  const __m512i all_bounds = _mm512_loadu_si512(bounds);
  const hn::Vec512<uint8_t> begin{_mm512_permutexvar_epi8(own_bound.raw, all_bounds)};
  const hn::Vec512<uint8_t> next{
      _mm512_permutexvar_epi8(hn::Add(own_bound, hn::Set(tag, 4)).raw, all_bounds)};
  const auto span = hn::Sub(next, begin);  // With the separator.
  const auto place = hn::Add(hn::Sub(begin, hn::Set(tag, bounds[0])), in_word);
  const hn::Vec512<uint8_t> bytes{_mm512_maskz_permutex2var_epi8(
      hn::Gt(span, hn::Add(in_word, hn::Set(tag, 1))).raw, _mm512_loadu_si512(first), place.raw,
      _mm512_loadu_si512(first + 64))};
  return hn::IfThenElse(hn::Gt(span, hn::Set(tag, 9)), hn::Set(tag, 0xff), bytes).raw;
}

// Swaps blocks of one, two and then four words across the diagonal.
HWY_INLINE void Transpose(__m512i (&rows)[8]) {
  HWY_UNROLL(3)
  for (int64_t size = 1; size < 8; size *= 2) {
    const auto low = [size](int64_t lane) { return (lane & size) != 0 ? 8 + lane - size : lane; };
    const __m512i lows =
        _mm512_setr_epi64(low(0), low(1), low(2), low(3), low(4), low(5), low(6), low(7));
    const __m512i highs = _mm512_add_epi64(lows, _mm512_set1_epi64(size));
    HWY_UNROLL(8)
    for (int64_t i = 0; i < 8; ++i) {
      if ((i & size) != 0) continue;
      const __m512i upper = rows[i];
      rows[i] = _mm512_permutex2var_epi64(upper, lows, rows[i + size]);
      rows[i + size] = _mm512_permutex2var_epi64(upper, highs, rows[i + size]);
    }
  }
}

HWY_INLINE void LoadEightFields(const FieldTable& table, size_t field, size_t fields, size_t count,
                                LoadedFields& loaded) {
  const size_t first = field - field % 8;
  fields = std::min<size_t>(fields - first, 8);
  const char* const text = table.text;
  const size_t stride = table.stride;
  const uint32_t* bounds = table.bounds + first;
  const auto load = [&](size_t row, size_t rows) HWY_ATTR __attribute__((always_inline)) {
    __m512i block[8] = {};
    HWY_UNROLL(8)
    for (size_t i = 0; i < 8; ++i, bounds += stride) {
      asm("" : "+r"(bounds));  // Or GCC keeps eight pointers, and spills them.
      if (i < rows) block[i] = LoadRow(text, bounds, fields);
    }
    Transpose(block);
    HWY_UNROLL(8)
    for (size_t i = 0; i < 8; ++i) _mm512_store_si512(&loaded.words[i][row], block[i]);
  };
  size_t row = 0;
  for (; row + 8 <= count; row += 8) load(row, 8);
  if (row < count) load(row, count - row);
  loaded.begin = first;
  loaded.end = first + fields;
}
#elif HWY_TARGET == HWY_AVX2
// The words of 4 fields of one record.
HWY_INLINE __m256i LoadRow(const char* text, const uint32_t* bounds) {
  const auto at = [&](size_t field) HWY_ATTR {
    return _mm256_broadcastq_epi64(_mm_loadu_si64(text + bounds[field]));
  };
  const Word word{_mm256_blend_epi32(_mm256_blend_epi32(at(0), at(1), 0x0c),
                                     _mm256_blend_epi32(at(2), at(3), 0xc0), 0xf0)};
  const hn::Full128<uint32_t> tag;
  const Word span =
      hn::PromoteTo(Words(), hn::Sub(hn::LoadU(tag, bounds + 1), hn::LoadU(tag, bounds)));
  const Word bits = hn::Sub(hn::ShiftLeft<3>(span), Splat(8));
  const Word beyond{_mm256_sllv_epi64(Splat(UINT64_MAX).raw, bits.raw)};  // From 64 on, 0.
  return hn::Or(hn::AndNot(beyond, word), Word{_mm256_cmpgt_epi64(span.raw, Splat(9).raw)}).raw;
}

HWY_INLINE void LoadFourFields(const FieldTable& table, size_t first, size_t count,
                               LoadedFields& loaded) {
  const char* const text = table.text;
  const size_t stride = table.stride;
  const uint32_t* bounds = table.bounds + first;
  FieldWords* const words = &loaded.words[first % 8];
  for (size_t row = 0; row < count; row += 2, bounds += 2 * stride) {
    const __m256i upper = LoadRow(text, bounds);
    const __m256i lower = row + 1 < count ? LoadRow(text, bounds + stride) : upper;
    const auto at = [&](size_t field) { return reinterpret_cast<__m128i*>(&words[field][row]); };
    _mm256_storeu2_m128i(at(2), at(0), _mm256_unpacklo_epi64(upper, lower));
    _mm256_storeu2_m128i(at(3), at(1), _mm256_unpackhi_epi64(upper, lower));
  }
  loaded.begin = first;
  loaded.end = first + 4;
}
#endif

// Plain loads fill the lanes faster than gather instructions do. Loads each field's two bounds, and
// its first 8 bytes.
HWY_INLINE void LoadEach(const FieldTable& table, size_t field, size_t count, uint64_t* pairs,
                         uint64_t* words) {
  const char* const text = table.text;
  const size_t stride = table.stride;
  const uint32_t* bound = table.bounds + field;
  HWY_UNROLL(8)
  for (size_t row = 0; row < count; ++row, bound += stride) {
    uint64_t pair = 0;
    std::memcpy(&pair, bound, sizeof pair);
    asm("" : "+r"(pair));  // Or GCC moves these through vector registers, which is slower.
    pairs[row] = pair;
    std::memcpy(&words[row], text + static_cast<uint32_t>(pair), sizeof(uint64_t));
  }
  for (size_t row = count; row % hn::Lanes(Words()) != 0; ++row) pairs[row] = words[row] = 0;
}

// A field's length, plus 1 for its separator.
HWY_INLINE Word SpanOf(const uint64_t* pairs) {
  const Word pair = hn::Load(Words(), pairs);
  return hn::Sub(hn::ShiftRight<32>(pair), hn::And(pair, Splat(UINT32_MAX)));
}

HWY_INLINE hn::Mask<Words> IsLongerThan(Word span, size_t length) {
  const hn::RebindToSigned<Words> tag;
  return hn::RebindMask(Words(),
                        hn::Gt(hn::BitCast(tag, span), hn::BitCast(tag, Splat(length + 1))));
}

// Zeroes what follows the field in its bytes from `offset`.
HWY_INLINE Word Trim(Word word, Word span, size_t offset) {
  const Word spare_bits = hn::And(hn::Sub(Splat(72), hn::ShiftLeft<3>(span)), Splat(63));
  const Word kept = hn::Shr(hn::VecFromMask(Words(), IsLongerThan(span, offset)), spare_bits);
  return hn::And(word, hn::Or(kept, hn::VecFromMask(Words(), IsLongerThan(span, offset + 8))));
}

HWY_INLINE void LoadOneField(const FieldTable& table, size_t field, size_t count,
                             LoadedFields& loaded) {
  HWY_ALIGN uint64_t pairs[kBatchRecords];
  uint64_t* const words = loaded.words[field % 8].data();
  LoadEach(table, field, count, pairs, words);
  ChangeEach(words, words, count, [&](Word word, size_t row) HWY_ATTR {
    const Word span = SpanOf(pairs + row);
    return hn::Or(Trim(word, span, 0), hn::VecFromMask(Words(), IsLongerThan(span, 8)));
  });
  loaded.begin = field;
  loaded.end = field + 1;
}

void LoadWordsKernel(const FieldTable& table, size_t field, [[maybe_unused]] size_t fields,
                     size_t count, LoadedFields& loaded) {
#if HWY_TARGET == HWY_AVX3_DL
  if (fields - field / 8 * 8 >= 4) return LoadEightFields(table, field, fields, count, loaded);
#elif HWY_TARGET == HWY_AVX2
  if (field / 4 * 4 + 4 <= fields) return LoadFourFields(table, field / 4 * 4, count, loaded);
#endif
  LoadOneField(table, field, count, loaded);
}

// The two halves of Mix64.
HWY_INLINE Word BeginMix(Word x, uint64_t seed) {
  x = hn::Xor(x, Splat(seed));
  return hn::Mul(hn::Xor(x, hn::ShiftRight<30>(x)), Splat(0xbf58476d1ce4e5b9));
}

HWY_INLINE Word FinishMix(Word x) {
  x = hn::Mul(hn::Xor(x, hn::ShiftRight<27>(x)), Splat(0x94d049bb133111eb));
  return hn::Xor(x, hn::ShiftRight<31>(x));
}

HWY_INLINE void FinishMixes(uint64_t* words, size_t count) {
  ChangeEach(words, words, count, [](Word x, size_t) HWY_ATTR { return FinishMix(x); });
}

// The rows whose words pass `test`.
HWY_INLINE RowMask FindEach(const uint64_t* words, size_t count, auto test) {
  RowMask found = 0;
  for (size_t row = 0; row < count; row += hn::Lanes(Words())) {
    found |= BitsOf(test(hn::LoadU(Words(), words + row))) << row;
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

RowMask HashShortTextsKernel(const FieldWords& words, size_t count, uint64_t seed, bool respelt,
                             Feature* features) {
  Word all = Splat(0);
  ChangeEach(words.data(), features, count, [&](Word word, size_t) HWY_ATTR {
    all = hn::Or(all, word);
    return BeginMix(word, seed);
  });
  FinishMixes(features, count);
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
      found |= BitsOf(IsLongerThan(SpanOf(pairs + row), length)) << row;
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
  ChangeEach(words, features, count,
             [&](Word word, size_t) HWY_ATTR { return BeginMix(word, seed); });
  FinishMixes(features, count);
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
      return hn::IfThenElse(hn::Eq(word, Splat(0)), hash,
                            FinishMix(BeginMix(hn::Xor(hash, word), 0)));
    });
  }
  return left;
}

using Doubles = hn::RebindToFloat<Words>;

// What HashNumber hashes, for a number that is not -0.
HWY_INLINE Word BucketOf(hn::Vec<Doubles> number, std::span<const double> cuts) {
  const Word top = hn::ShiftRight<51>(hn::BitCast(Words(), number));
  const auto two_or_three = hn::Eq(hn::And(top, Splat(0xffe)), Splat(0x800));
  Word bucket = hn::Or(top, hn::IfThenZeroElse(two_or_three, Splat(1)));
  for (const double cut : cuts) {
    const auto reached = hn::RebindMask(Words(), hn::Ge(number, hn::Set(Doubles(), cut)));
    bucket = hn::Add(bucket, hn::IfThenElseZero(reached, Splat(1 << kCutsShift)));
  }
  return bucket;
}

#if HWY_TARGET == HWY_SCALAR
template <bool kDecimals>
RowMask ReadNumbers(const FieldWords& /*words*/, size_t count, uint64_t* numbers) {
  std::fill_n(numbers, kBatchRecords, 0);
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

// Writes the bits of doubles, which are 0 for an empty field and never -0. Returns the rows that
// hold anything but digits and, with kDecimals, a minus sign and a point.
template <bool kDecimals>
HWY_INLINE RowMask ReadNumbers(const FieldWords& words, size_t count, uint64_t* numbers) {
  const auto has_fault = [](Word digits) HWY_ATTR {
    const auto excess = hn::SaturatedSub(hn::BitCast(Chars(), digits), hn::Set(Chars(), 9));
    return hn::Ne(hn::BitCast(Words(), excess), Splat(0));
  };
  HWY_ALIGN uint64_t all_digits[kBatchRecords];
  auto highest = hn::Zero(Chars());
  ChangeEach(
      words.data(), numbers,
      count, [&](Word word, size_t row) HWY_ATTR __attribute__((always_inline)) {
        Word digits = AlignDigits(word);
        const auto number = kDecimals ? ReadDecimal(word, digits) : ValueOfDigits(digits);
        hn::Store(digits, Words(), all_digits + row);
        highest = hn::Max(highest, hn::BitCast(Chars(), digits));
        return hn::BitCast(Words(), number);
      });
  if (hn::AllFalse(Words(), has_fault(hn::BitCast(Words(), highest)))) return 0;
  return FindEach(all_digits, count, has_fault);
}
#endif

// Counts take a third of the work of decimals.
RowMask ReadAnyNumbers(const FieldWords& words, size_t count, uint64_t* numbers) {
  // Of the two bits that every digit has, a point and a sign have only the higher.
  const bool begins_with_count = (words[0] & ~words[0] << 1 & 0x2020202020202020) == 0;
  if (begins_with_count && ReadNumbers<false>(words, count, numbers) == 0) return 0;
  return ReadNumbers<true>(words, count, numbers);
}

RowMask FindEmptyKernel(const FieldWords& words, size_t count) {
  return FindEach(words.data(), count, [](Word word) HWY_ATTR { return hn::Eq(word, Splat(0)); });
}

RowMask HashShortNumbersKernel(const FieldWords& words, size_t count, uint64_t seed,
                               std::span<const double> cuts, Feature* features) {
  const RowMask left = ReadAnyNumbers(words, count, features);
  if (left == LowBits(count)) return left;
  const auto hash = [&](std::span<const double> cuts) HWY_ATTR __attribute__((always_inline)) {
    ChangeEach(features, features, count, [&](Word bits, size_t row) HWY_ATTR {
      const auto empty = hn::Eq(hn::Load(Words(), &words[row]), Splat(0));
      return BeginMix(hn::IfThenZeroElse(empty, BucketOf(hn::BitCast(Doubles(), bits), cuts)),
                      seed);
    });
  };
  cuts.empty() ? hash({}) : hash(cuts);
  FinishMixes(features, count);
  return left;
}

RowMask ReadShortNumbersKernel(const FieldWords& words, size_t count, double limit,
                               float* numbers) {
  HWY_ALIGN uint64_t bits[kBatchRecords];
  const RowMask left = ReadAnyNumbers(words, count, bits);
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
  const RowMask left = ReadNumbers<false>(words, count, features);
  ChangeEach(features, features, count, [&](Word bits, size_t) HWY_ATTR {
    const auto magic = hn::Set(Doubles(), 0x1p52);
    const auto index = hn::Xor(hn::Add(hn::BitCast(Doubles(), bits), magic), magic);
    return BeginMix(hn::BitCast(Words(), index), seed);
  });
  FinishMixes(features, count);
  return left | FindEmptyKernel(words, count);
}

void HashNumbersKernel(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts) {
  for (size_t row = count; row % hn::Lanes(Words()) != 0; ++row) words[row] = 0;
  ChangeEach(words, words, count, [&](Word bits, size_t) HWY_ATTR {
    const auto number = hn::Add(hn::BitCast(Doubles(), bits), hn::Zero(Doubles()));  // -0 + 0 is 0.
    return BeginMix(BucketOf(number, cuts), seed);
  });
  FinishMixes(words, count);
}

}  // namespace
}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(LoadWordsKernel);
HWY_EXPORT(FindEmptyKernel);
HWY_EXPORT(HashShortTextsKernel);
HWY_EXPORT(HashLongTextsKernel);
HWY_EXPORT(HashShortNumbersKernel);
HWY_EXPORT(HashShortIndicesKernel);
HWY_EXPORT(ReadShortNumbersKernel);
HWY_EXPORT(HashNumbersKernel);

void LoadWords(const FieldTable& table, size_t field, size_t fields, size_t count,
               LoadedFields& loaded) {
  HWY_DYNAMIC_DISPATCH(LoadWordsKernel)(table, field, fields, count, loaded);
}

RowMask FindEmpty(const FieldWords& words, size_t count) {
  return HWY_DYNAMIC_DISPATCH(FindEmptyKernel)(words, count);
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
                         std::span<const double> cuts, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortNumbersKernel)(words, count, seed, cuts, features);
}

RowMask HashShortIndices(const FieldWords& words, size_t count, uint64_t seed, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortIndicesKernel)(words, count, seed, features);
}

RowMask ReadShortNumbers(const FieldWords& words, size_t count, double limit, float* numbers) {
  return HWY_DYNAMIC_DISPATCH(ReadShortNumbersKernel)(words, count, limit, numbers);
}

void HashNumbers(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts) {
  HWY_DYNAMIC_DISPATCH(HashNumbersKernel)(words, count, seed, cuts);
}

}  // namespace nightjar
#endif
