#include "input/field_kernels.h"

#include "input/feature_hash.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/field_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Chars = hn::CappedTag<uint8_t, 64>;
using Offsets = hn::CappedTag<uint32_t, 16>;
using Words = hn::CappedTag<uint64_t, 8>;
using Word = hn::Vec<Words>;

constexpr uint64_t LowBits(size_t count) {
  return count >= 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
}

template <typename Tag>
HWY_INLINE uint64_t BitsOf(Tag tag, hn::Mask<Tag> mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

// For each byte, the places of its set bits.
constexpr auto kBitPlaces = [] {
  std::array<std::array<uint8_t, 8>, 256> places{};
  for (size_t byte = 0; byte < places.size(); ++byte) {
    for (size_t bits = byte, i = 0; bits != 0; bits &= bits - 1) {
      places[byte][i++] = std::countr_zero(bits);
    }
  }
  return places;
}();

// Highway's Compress is an instruction only with AVX-512, and elsewhere tens of times slower.
HWY_INLINE hn::Vec<Offsets> PlacesOfBits(uint64_t bits) {
  const Offsets tag;
  if constexpr (hn::MaxLanes(tag) > 8) {
    const auto mask = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&bits));
    return hn::Compress(hn::Iota(tag, 0), mask);
  }
  return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<uint8_t, Offsets>(), kBitPlaces[bits].data()));
}

// Writes `first` plus the place of each set bit, without a branch for each.
HWY_INLINE uint32_t* AppendOffsets(uint64_t bits, uint32_t first, uint32_t* out) {
  const Offsets tag;
  auto start = hn::Set(tag, first);
  HWY_UNROLL(4)
  for (size_t lane = 0; lane < hn::Lanes(Chars()); lane += hn::Lanes(tag)) {
    const uint64_t part = (bits >> lane) & LowBits(hn::Lanes(tag));
    hn::StoreU(hn::Add(start, PlacesOfBits(part)), tag, out);
    out += hwy::PopCount(part);
    start = hn::Add(start, hn::Set(tag, hn::Lanes(tag)));
  }
  return out;
}

// Each bit becomes the parity of itself and those below it.
constexpr uint64_t RunningParity(uint64_t bits) {
  for (int shift = 1; shift < 64; shift *= 2) bits ^= bits << shift;
  return bits;
}

struct LineScan {
  bool plain;  // No NUL or CR, no spaces around a value, and quotes only around a whole value.
  bool quoted;
  bool marked;  // It, or what follows it, holds a point or a backslash.
};

// Calls `visit` with each vector's offset and its separators outside quotes, as bits.
template <typename Visit>
HWY_INLINE LineScan ScanLine(std::string_view line, char separator, Visit visit) {
  const Chars tag;
  const size_t lanes = hn::Lanes(tag);
  uint64_t oddities = 0;
  uint64_t all_quotes = 0;
  uint64_t open = 0;  // All ones while a quote is open.
  auto marks = hn::FirstN(tag, 0);
  for (size_t at = 0; at < line.size(); at += lanes) {
    const auto chars = hn::LoadU(tag, reinterpret_cast<const uint8_t*>(line.data()) + at);
    const auto is = [&](char byte) HWY_ATTR { return hn::Eq(chars, hn::Set(tag, byte)); };
    const size_t size = std::min(line.size() - at, lanes);
    const auto bits = [&](auto mask) HWY_ATTR { return BitsOf(tag, mask) & LowBits(size); };
    uint64_t separators = bits(is(separator));
    marks = hn::Or(marks, hn::Or(is('.'), is('\\')));
    const auto control = hn::Or(is('\r'), is('\0'));
    if (HWY_UNLIKELY((bits(hn::Or(control, hn::Or(is('"'), is(' ')))) | open) != 0)) {
      const uint64_t quotes = bits(is('"'));
      const uint64_t inside = RunningParity(quotes) ^ open;  // With the opening quote.
      separators &= ~inside;
      const uint64_t starts = at == 0 || line[at - 1] == separator;
      const uint64_t ends = at + size == line.size() || line[at + size] == separator;
      const uint64_t firsts = separators << 1 | starts;
      const uint64_t lasts = separators >> 1 | ends << (size - 1);
      oddities |= bits(control) | (quotes & inside & ~firsts) | (quotes & ~inside & ~lasts) |
                  (bits(is(' ')) & ~inside & (firsts | lasts));
      all_quotes |= quotes;
      open = 0 - (inside >> 63);
    }
    visit(at, separators);
  }
  return {(oddities | open) == 0, all_quotes != 0, !hn::AllFalse(tag, marks)};
}

bool IsPlainLineKernel(std::string_view line, char separator) {
  return ScanLine(line, separator, [](size_t, uint64_t) {}).plain;
}

FoundFields FindFieldsKernel(std::span<const Record> records, char separator, size_t fields,
                             bool allows_more, const FieldTable& table) {
  FoundFields found;
  for (size_t index = 0; index < records.size(); ++index) {
    const std::string_view line = records[index].text();
    const auto start = static_cast<uint32_t>(line.data() - table.text);
    uint32_t* out = table.row(index);
    uint32_t* const last = out + fields;
    *out++ = start;
    const LineScan scan = ScanLine(line, separator, [&](size_t at, uint64_t separators) HWY_ATTR {
      if (out <= last) out = AppendOffsets(separators, start + at + 1, out);
    });
    *out = start + line.size() + 1;
    const bool regular = scan.plain && (out == last || (out > last && allows_more));
    found.irregular |= RowMask{!regular || line.empty()} << index;
    found.marked |= scan.marked;
    found.quoted |= RowMask{regular && scan.quoted} << index;
  }
  return found;
}

HWY_INLINE Word Splat(uint64_t value) { return hn::Set(Words(), value); }

// The work below is cut into short passes over a batch. In one long chain of multiplications, the
// processor cannot look far enough ahead to overlap one vector with the next.
template <typename Change>
HWY_INLINE void ChangeEach(uint64_t* words, size_t count, Change change) {
  for (size_t row = 0; row < count; row += hn::Lanes(Words())) {
    hn::StoreU(change(hn::LoadU(Words(), words + row), row), Words(), words + row);
  }
}

// Mix64 of each word with the seed.
HWY_INLINE void MixEach(uint64_t* words, size_t count, uint64_t seed) {
  ChangeEach(words, count, [seed](Word x, size_t) HWY_ATTR {
    x = hn::Xor(x, Splat(seed));
    return hn::Mul(hn::Xor(x, hn::ShiftRight<30>(x)), Splat(0xbf58476d1ce4e5b9));
  });
  ChangeEach(words, count, [](Word x, size_t) HWY_ATTR {
    x = hn::Mul(hn::Xor(x, hn::ShiftRight<27>(x)), Splat(0x94d049bb133111eb));
    return hn::Xor(x, hn::ShiftRight<31>(x));
  });
}

// The value of 8 digits, the first in the lowest byte: pairs, then fours, then all.
HWY_INLINE Word JoinDigits(Word digits) {
  const Word tens = hn::Add(hn::ShiftLeft<3>(digits), hn::Add(digits, digits));
  digits = hn::And(hn::Add(tens, hn::ShiftRight<8>(digits)), Splat(0x00ff00ff00ff00ff));
  digits = hn::And(hn::ShiftRight<16>(hn::Mul(digits, Splat(1 + (100 << 16)))),
                   Splat(0x0000ffff0000ffff));
  return hn::ShiftRight<32>(hn::Mul(digits, Splat(1 + (uint64_t{10000} << 32))));
}

// Bucket() of each integer, given its size and, in `marks`, the sign bit that it would have and
// whether there is a number at all.
HWY_INLINE Word BucketIntegers(Word value, Word marks) {
  // 2^52 + value has the value as its mantissa, which converts it on any processor.
  const hn::RebindToFloat<Words> doubles;
  const auto magic = hn::Set(doubles, 0x1p52);
  const Word top = hn::ShiftRight<51>(
      hn::BitCast(Words(), hn::Sub(hn::Or(hn::BitCast(doubles, value), magic), magic)));
  const Word sign = hn::IfThenZeroElse(hn::Eq(value, Splat(0)), hn::And(marks, Splat(0x1000)));
  return hn::Or(hn::Or(top, sign),
                hn::IfThenZeroElse(hn::Eq(value, Splat(2)), hn::And(marks, Splat(1))));
}

// Cuts each word down to its field, or to its digits' values. For numbers, `bounds` become marks.
template <bool kNumeric>
HWY_INLINE RowMask TrimEach(uint64_t* bounds, uint64_t* words, size_t count) {
  const Words tag;
  const hn::RebindToSigned<Words> signed_tag;
  RowMask left = 0;
  ChangeEach(words, count, [&](Word word, size_t row) HWY_ATTR {
    const Word pair = hn::Load(tag, bounds + row);
    const Word span = hn::Sub(hn::ShiftRight<32>(pair), hn::And(pair, Splat(UINT32_MAX)));
    const auto longer_than = [&](int64_t length) HWY_ATTR {  // A span includes the separator.
      return hn::RebindMask(tag,
                            hn::Gt(hn::BitCast(signed_tag, span), hn::Set(signed_tag, length + 1)));
    };
    const Word spare_bits = hn::And(hn::Sub(Splat(72), hn::ShiftLeft<3>(span)), Splat(63));
    auto unfit = longer_than(8);
    if constexpr (kNumeric) {
      const auto negative = hn::And(longer_than(1), hn::Eq(hn::And(word, Splat(0xff)), Splat('-')));
      const Word zeros =
          hn::IfThenElse(negative, Splat(0x3030303030303000 | '-'), Splat(0x3030303030303030));
      word = hn::Shl(hn::Xor(word, zeros), spare_bits);
      const Word faults = hn::And(hn::Or(hn::Add(word, Splat(0x7676767676767676)), word),
                                  Splat(0x8080808080808080));
      unfit = hn::Or(unfit, hn::AndNot(hn::Eq(faults, Splat(0)), longer_than(0)));
      hn::Store(hn::Or(hn::IfThenElseZero(negative, Splat(0x1000)),
                       hn::IfThenElseZero(longer_than(0), Splat(1))),
                tag, bounds + row);
    } else {
      word = hn::And(word, hn::Shr(Splat(UINT64_MAX), spare_bits));
    }
    left |= BitsOf(tag, unfit) << row;
    return hn::IfThenElseZero(longer_than(0), word);
  });
  return left & LowBits(count);
}

// Loads each field's two bounds and its first 8 bytes. Plain loads fill the lanes faster than
// gather instructions do.
HWY_INLINE void LoadEach(const FieldTable& table, size_t field, size_t count, uint64_t* bounds,
                         Feature* features) {
  const char* const text = table.text;
  const size_t stride = table.stride;
  const uint32_t* bound = table.bounds + field;
  HWY_UNROLL(8)
  for (size_t row = 0; row < count; ++row, bound += stride) {
    uint64_t pair = 0;
    std::memcpy(&pair, bound, sizeof pair);
    asm("" : "+r"(pair));  // Or GCC moves these through vector registers, which is slower.
    bounds[row] = pair;
    std::memcpy(&features[row], text + static_cast<uint32_t>(pair), sizeof(uint64_t));
  }
  for (size_t row = count; row % hn::Lanes(Words()) != 0; ++row) bounds[row] = features[row] = 0;
}

HWY_INLINE RowMask FindRespelt(const uint64_t* words, size_t count) {
  const Words tag;
  RowMask found = 0;
  for (size_t row = 0; row < count; row += hn::Lanes(tag)) {
    const Word word = hn::LoadU(tag, words + row);
    // A point becomes a zero byte, and only that borrows when 1 is taken from each.
    const Word other = hn::Xor(word, Splat(0x2e2e2e2e2e2e2e2e));
    const Word points = hn::And(hn::AndNot(other, hn::Sub(other, Splat(0x0101010101010101))),
                                Splat(0x8080808080808080));
    const auto no_letter = hn::Eq(hn::And(word, Splat(0xc0)), Splat(0));
    const auto backslash = hn::Eq(hn::And(word, Splat(0xff)), Splat('\\'));
    found |= BitsOf(tag, hn::Or(hn::AndNot(hn::Eq(points, Splat(0)), no_letter), backslash)) << row;
  }
  return found & LowBits(count);
}

RowMask HashShortTextsKernel(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                             bool respelt, Feature* features) {
  HWY_ALIGN uint64_t bounds[kBatchRecords];
  LoadEach(table, field, count, bounds, features);
  RowMask left = TrimEach<false>(bounds, features, count);
  if (respelt) left |= FindRespelt(features, count);
  MixEach(features, count, seed);
  return left;
}

// How many of the cuts each number reaches, in its place above the bucket.
HWY_INLINE Word CountCuts(hn::Vec<hn::RebindToFloat<Words>> number, std::span<const double> cuts) {
  const hn::RebindToFloat<Words> doubles;
  Word reached = Splat(0);
  for (const double cut : cuts) {
    const auto all_ones = hn::VecFromMask(doubles, hn::Ge(number, hn::Set(doubles, cut)));
    reached = hn::Sub(reached, hn::BitCast(Words(), all_ones));
  }
  return hn::ShiftLeft<kCutsShift>(reached);
}

// The same for what BucketIntegers takes. 0 for an empty field.
HWY_INLINE Word CountCutsOfIntegers(Word value, Word marks, std::span<const double> cuts) {
  const hn::RebindToFloat<Words> doubles;
  const auto magic = hn::Set(doubles, 0x1p52);
  const auto size = hn::Sub(hn::Or(hn::BitCast(doubles, value), magic), magic);
  const Word sign = hn::ShiftLeft<51>(hn::And(marks, Splat(0x1000)));
  const Word reached = CountCuts(hn::Or(size, hn::BitCast(doubles, sign)), cuts);
  return hn::IfThenZeroElse(hn::Eq(marks, Splat(0)), reached);
}

RowMask HashShortIntegersKernel(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                                std::span<const double> cuts, Feature* features) {
  HWY_ALIGN uint64_t bounds[kBatchRecords];
  LoadEach(table, field, count, bounds, features);
  const RowMask left = TrimEach<true>(bounds, features, count);
  if (left == LowBits(count)) return left;
  ChangeEach(features, count, [](Word digits, size_t) HWY_ATTR { return JoinDigits(digits); });
  if (cuts.empty()) {
    ChangeEach(features, count, [&](Word value, size_t row) HWY_ATTR {
      return BucketIntegers(value, hn::Load(Words(), bounds + row));
    });
  } else {
    ChangeEach(features, count, [&](Word value, size_t row) HWY_ATTR {
      const Word marks = hn::Load(Words(), bounds + row);
      return hn::Or(BucketIntegers(value, marks), CountCutsOfIntegers(value, marks, cuts));
    });
  }
  MixEach(features, count, seed);
  return left;
}

void HashNumbersKernel(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts) {
  for (size_t row = count; row % hn::Lanes(Words()) != 0; ++row) words[row] = 0;
  ChangeEach(words, count, [&](Word bits, size_t) HWY_ATTR {
    const hn::RebindToFloat<Words> doubles;
    const auto number = hn::Add(hn::BitCast(doubles, bits), hn::Zero(doubles));  // -0 + 0 is 0.
    const Word top = hn::ShiftRight<51>(hn::BitCast(Words(), number));
    const auto two_or_three = hn::Eq(hn::And(top, Splat(0xffe)), Splat(0x800));
    return hn::Or(hn::Or(top, hn::IfThenZeroElse(two_or_three, Splat(1))), CountCuts(number, cuts));
  });
  MixEach(words, count, seed);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(IsPlainLineKernel);
HWY_EXPORT(FindFieldsKernel);
HWY_EXPORT(HashShortTextsKernel);
HWY_EXPORT(HashShortIntegersKernel);
HWY_EXPORT(HashNumbersKernel);

bool IsPlainLine(std::string_view line, char separator) {
  return HWY_DYNAMIC_DISPATCH(IsPlainLineKernel)(line, separator);
}

FoundFields FindFields(std::span<const Record> records, char separator, size_t fields,
                       bool allows_more, const FieldTable& table) {
  return HWY_DYNAMIC_DISPATCH(FindFieldsKernel)(records, separator, fields, allows_more, table);
}

RowMask HashShortTexts(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                       bool respelt, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortTextsKernel)(table, field, count, seed, respelt, features);
}

RowMask HashShortIntegers(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                          std::span<const double> cuts, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortIntegersKernel)(table, field, count, seed, cuts, features);
}

void HashNumbers(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts) {
  HWY_DYNAMIC_DISPATCH(HashNumbersKernel)(words, count, seed, cuts);
}

}  // namespace nightjar
#endif
