#include "input/field_kernels.h"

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

// Writes `first` plus the place of each set bit, without a branch for each.
HWY_INLINE uint32_t* AppendOffsets(uint64_t bits, uint32_t first, uint32_t* out) {
  const Offsets tag;
  auto offsets = hn::Add(hn::Iota(tag, 0), hn::Set(tag, first));
  for (size_t lane = 0; lane < hn::Lanes(Chars()); lane += hn::Lanes(tag)) {
    const uint64_t part = (bits >> lane) & LowBits(hn::Lanes(tag));
    const auto mask = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&part));
    hn::StoreU(hn::Compress(offsets, mask), tag, out);
    out += hwy::PopCount(part);
    offsets = hn::Add(offsets, hn::Set(tag, hn::Lanes(tag)));
  }
  return out;
}

RowMask FindFieldsKernel(std::span<const Record> records, char separator, size_t fields,
                         bool allows_more, const FieldTable& table) {
  const Chars tag;
  const auto is = [&](auto chars, char byte) { return hn::Eq(chars, hn::Set(tag, byte)); };
  RowMask irregular = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const auto* data = reinterpret_cast<const uint8_t*>(records[index].data);
    const size_t size = records[index].size;
    const auto start = static_cast<uint32_t>(records[index].data - table.text);
    uint32_t* out = table.row(index);
    uint32_t* const last = out + fields;
    *out++ = start;
    uint64_t special = 0;
    for (size_t at = 0; at < size && out <= last; at += hn::Lanes(tag)) {
      const auto chars = hn::LoadU(tag, data + at);
      const uint64_t inside = LowBits(size - at);
      const uint64_t separators = BitsOf(tag, is(chars, separator)) & inside;
      special |= inside & BitsOf(tag, hn::Or(hn::Or(is(chars, '"'), is(chars, ' ')),
                                             hn::Or(is(chars, '\r'), is(chars, '\0'))));
      out = AppendOffsets(separators, start + at + 1, out);
    }
    *out = start + size + 1;
    const bool regular = special == 0 && (out == last || (out > last && allows_more));
    irregular |= RowMask{!regular} << index;
  }
  return irregular;
}

HWY_INLINE Word Splat(uint64_t value) { return hn::Set(Words(), value); }

// Mix64 in each lane.
HWY_INLINE Word Mix(Word x) {
  x = hn::Mul(hn::Xor(x, hn::ShiftRight<30>(x)), Splat(0xbf58476d1ce4e5b9));
  x = hn::Mul(hn::Xor(x, hn::ShiftRight<27>(x)), Splat(0x94d049bb133111eb));
  return hn::Xor(x, hn::ShiftRight<31>(x));
}

// Moves the first `length` bytes to the top of the word, for lengths from 1 to 8.
HWY_INLINE Word ShiftToKeep(Word length) {
  return hn::And(hn::Sub(Splat(64), hn::ShiftLeft<3>(length)), Splat(63));
}

// The value of 8 digits, the first in the lowest byte: pairs, then fours, then all.
HWY_INLINE Word JoinDigits(Word digits) {
  digits =
      hn::And(hn::ShiftRight<8>(hn::Mul(digits, Splat(1 + (10 << 8)))), Splat(0x00ff00ff00ff00ff));
  digits = hn::And(hn::ShiftRight<16>(hn::Mul(digits, Splat(1 + (100 << 16)))),
                   Splat(0x0000ffff0000ffff));
  return hn::ShiftRight<32>(hn::Mul(digits, Splat(1 + (uint64_t{10000} << 32))));
}

// Bucket() of each integer. Sets bits of `faults` in lanes that hold something else.
HWY_INLINE Word BucketIntegers(Word text, Word length, Word& faults) {
  const auto negative =
      hn::AndNot(hn::Eq(length, Splat(1)), hn::Eq(hn::And(text, Splat(0xff)), Splat('-')));
  text = hn::IfThenElse(negative, hn::Xor(text, Splat('-' ^ '0')), text);
  const Word digits = hn::Shl(hn::Xor(text, Splat(0x3030303030303030)), ShiftToKeep(length));
  faults = hn::Or(faults, hn::And(hn::Or(hn::Add(digits, Splat(0x7676767676767676)), digits),
                                  Splat(0x8080808080808080)));
  const Word value = JoinDigits(digits);
  // 2^52 + value has the value as its mantissa, which converts it on any processor.
  const hn::RebindToFloat<Words> doubles;
  const auto magic = hn::Set(doubles, 0x1p52);
  const Word top = hn::ShiftRight<51>(
      hn::BitCast(Words(), hn::Sub(hn::Or(hn::BitCast(doubles, value), magic), magic)));
  const Word sign =
      hn::IfThenElseZero(hn::AndNot(hn::Eq(value, Splat(0)), negative), Splat(0x1000));
  return hn::Or(hn::Or(top, sign), hn::IfThenZeroElse(hn::Eq(value, Splat(2)), Splat(1)));
}

RowMask HashShortFieldsKernel(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                              bool numeric, Feature* features) {
  const Words tag;
  const hn::RebindToSigned<Words> si;
  RowMask left = 0;
  for (size_t row = 0; row < count; row += hn::Lanes(tag)) {
    const Word offs = hn::Mul(hn::IfThenElseZero(hn::FirstN(tag, count-row), hn::Iota(tag, 0)), Splat(table.stride*4));
    const Word pair = hn::GatherOffset(tag, reinterpret_cast<const uint64_t*>(table.row(row)+field), hn::BitCast(si, offs));
    const Word length =
        hn::And(hn::Sub(hn::ShiftRight<32>(pair), hn::Add(pair, Splat(1))), Splat(UINT32_MAX));
    const auto empty = hn::Eq(length, Splat(0));
    Word faults = hn::ShiftRight<3>(hn::Sub(length, Splat(1)));
    Word word = hn::GatherOffset(tag, reinterpret_cast<const uint64_t*>(table.text), hn::BitCast(si, hn::And(pair, Splat(UINT32_MAX))));
    word = numeric ? BucketIntegers(word, length, faults)
                   : hn::Shr(hn::Shl(word, ShiftToKeep(length)), ShiftToKeep(length));
    hn::StoreU(Mix(hn::Xor(hn::IfThenZeroElse(empty, word), Splat(seed))), tag, features + row);
    left |= BitsOf(tag, hn::Not(hn::Or(empty, hn::Eq(faults, Splat(0))))) << row;
  }
  return left & LowBits(count);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(FindFieldsKernel);
HWY_EXPORT(HashShortFieldsKernel);

RowMask FindFields(std::span<const Record> records, char separator, size_t fields, bool allows_more,
                   const FieldTable& table) {
  return HWY_DYNAMIC_DISPATCH(FindFieldsKernel)(records, separator, fields, allows_more, table);
}

RowMask HashShortFields(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                        bool numeric, Feature* features) {
  return HWY_DYNAMIC_DISPATCH(HashShortFieldsKernel)(table, field, count, seed, numeric, features);
}

}  // namespace nightjar
#endif
