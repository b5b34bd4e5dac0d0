#include "data/input/text/line_kernels.h"

#include "base/prefetch.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "data/input/text/line_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using Chars = hn::CappedTag<uint8_t, 64>;
using Offsets = hn::CappedTag<uint32_t, 16>;

HWY_INLINE hn::Vec<Chars> LoadChars(const char* text) {
  return hn::LoadU(Chars(), reinterpret_cast<const uint8_t*>(text));
}

// AppendOffsets writes `first` plus the place of each set bit, without a branch for each. Highway's
// Compress is slow without AVX-512, and with it waits for the old value of its register on AMD.
#if HWY_TARGET == HWY_AVX3_DL
HWY_INLINE uint32_t* AppendOffsets(uint64_t bits, uint32_t first, uint32_t* out) {
  const Offsets tag;
  const __m512i all = hn::Iota(Chars(), 0).raw;
  const hn::Vec<Chars> places{_mm512_mask_compress_epi8(all, bits, all)};
  const auto store = [&](hn::Vec256<uint8_t> half, uint32_t* to) HWY_ATTR {
    const hn::Full128<uint8_t> quarter;
    hn::StoreU(hn::Add(hn::PromoteTo(tag, hn::LowerHalf(half)), hn::Set(tag, first)), tag, to);
    hn::StoreU(hn::Add(hn::PromoteTo(tag, hn::UpperHalf(quarter, half)), hn::Set(tag, first)), tag,
               to + 16);
  };
  const size_t count = hwy::PopCount(bits);
  store(hn::LowerHalf(places), out);
  if (HWY_UNLIKELY(count > 32)) store(hn::UpperHalf(hn::Full256<uint8_t>(), places), out + 32);
  return out + count;
}
#else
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

HWY_INLINE hn::Vec<Offsets> PlacesOfBits(uint64_t bits) {
  const Offsets tag;
#if HWY_TARGET == HWY_AVX3
  const __m512i all = hn::Iota(tag, 0).raw;
  return {_mm512_mask_compress_epi32(all, bits, all)};
#else
  return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<uint8_t, Offsets>(), kBitPlaces[bits].data()));
#endif
}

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
#endif

constexpr size_t kStride = 64;  // Bytes of text for a word of bits.

// Sets a bit for each newline in the first strides of the text. Returns whether they hold `stop`.
HWY_INLINE bool MarkNewlines(const char* text, char stop, std::span<uint64_t> strides) {
  const Chars tag;
  auto least = hn::Set(tag, 1);
  HWY_UNROLL(4)
  for (uint64_t& bits : strides) {
    uint64_t found = 0;
    for (size_t i = 0; i < kStride; i += hn::Lanes(tag)) {
      const auto chars = LoadOnce(tag, reinterpret_cast<const uint8_t*>(text + i));
      found |= MaskBits(tag, hn::Eq(chars, hn::Set(tag, '\n'))) << i;
      least = hn::Min(least, hn::Xor(chars, hn::Set(tag, stop)));
    }
    bits = found;
    Prefetch(text, 16 * kStride);
    text += kStride;
  }
  return !hn::AllFalse(tag, hn::Eq(least, hn::Zero(tag)));
}

// Most strides of long lines have no newline, and which ones do cannot be foreseen. So a block of
// them is marked first, and only those with a mark are visited.
size_t FindLineEndsKernel(std::string_view text, char stop, std::span<uint32_t> ends) {
  constexpr size_t kMostStrides = 64;
  const hn::CappedTag<uint64_t, 8> words;
  HWY_ALIGN uint64_t marks[kMostStrides + 8];
  size_t count = 0;
  for (size_t at = 0; at < text.size() && count < ends.size();) {
    const size_t likely_bytes = (ends.size() - count) * ((at + kStride) / (count + 1));
    const size_t strides =
        std::min({kMostStrides, likely_bytes / kStride + 4, (text.size() - at - 1) / kStride + 1});
    if (MarkNewlines(&text[at], stop, {marks, strides})) text = text.substr(0, text.find(stop, at));
    std::fill_n(marks + strides, 8, 0);
    uint64_t marked = 0;
    for (size_t i = 0; i < strides; i += hn::Lanes(words)) {
      marked |= MaskBits(words, hn::Ne(hn::Load(words, marks + i), hn::Zero(words))) << i;
    }
    for (; marked != 0 && count < ends.size(); marked &= marked - 1) {
      const size_t stride = std::countr_zero(marked);
      uint64_t bits = marks[stride];
      do {
        ends[count++] = at + stride * kStride + std::countr_zero(bits);
      } while (HWY_UNLIKELY((bits &= bits - 1) != 0) && count < ends.size());
    }
    at += strides * kStride;
  }
  while (count > 0 && ends[count - 1] >= text.size()) --count;
  return count;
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
    const auto chars = LoadChars(line.data() + at);
    const auto is = [&](char byte) HWY_ATTR { return hn::Eq(chars, hn::Set(tag, byte)); };
    const size_t size = std::min(line.size() - at, lanes);
    const auto bits = [&](auto mask) HWY_ATTR { return MaskBits(tag, mask) & LowBits(size); };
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

// Zero in the lanes that hold a NUL, CR, space, quote, point or backslash, and perhaps in others.
HWY_INLINE hn::Vec<Chars> ZeroIfSpecial([[maybe_unused]] hn::Vec<Chars> chars) {
  const Chars tag;
#if HWY_TARGET == HWY_SCALAR
  return hn::Zero(tag);
#else
  // By their low four bits, in which all but NUL differ.
  alignas(16) static constexpr uint8_t kSpecials[16] = {' ', 0, '"', 0, 0,    0,    0,   0,
                                                        0,   0, 0,   0, '\\', '\r', '.', 0};
  const auto special =
      hn::TableLookupBytes(hn::LoadDup128(tag, kSpecials), hn::And(chars, hn::Set(tag, 15)));
  return hn::Min(chars, hn::Xor(chars, special));
#endif
}

// Appends the place after each separator. Null if that would go more than a vector beyond `limit`.
// `special` is set if the text may hold what ZeroIfSpecial looks for.
HWY_INLINE uint32_t* AppendBounds(std::string_view text, char separator, uint32_t* out,
                                  const uint32_t* limit, bool& special) {
  const Chars tag;
  auto least = hn::Set(tag, 1);
  const auto scan = [&](hn::Vec<Chars> chars, size_t at) HWY_ATTR {
    least = hn::Min(least, ZeroIfSpecial(chars));
    out = AppendOffsets(MaskBits(tag, hn::Eq(chars, hn::Set(tag, separator))), at + 1, out);
  };
  size_t at = 0;
  for (; at + hn::Lanes(tag) < text.size(); at += hn::Lanes(tag)) {
    scan(LoadChars(text.data() + at), at);
    if (HWY_UNLIKELY(out > limit)) return nullptr;
  }
  const auto inside = hn::FirstN(tag, text.size() - at);
  scan(hn::IfThenElse(inside, LoadChars(text.data() + at), hn::Set(tag, '\n')), at);
  special = !hn::AllFalse(tag, hn::Eq(least, hn::Zero(tag)));
  return out;
}

bool MarkSeparatorsKernel(std::string_view line, char separator, uint8_t* bits) {
  const Chars tag;
  auto least = hn::Set(tag, 1);
  const auto scan = [&](hn::Vec<Chars> chars, size_t at) HWY_ATTR {
    least = hn::Min(least, ZeroIfSpecial(chars));
    const uint64_t found = MaskBits(tag, hn::Eq(chars, hn::Set(tag, separator)));
    std::memcpy(bits + at / 8, &found, hn::Lanes(tag) / 8);
  };
  size_t at = 0;
  HWY_UNROLL(4)
  for (; at + hn::Lanes(tag) <= line.size(); at += hn::Lanes(tag))
    scan(LoadChars(line.data() + at), at);
  const auto inside = hn::FirstN(tag, line.size() + 1 - at);
  scan(hn::IfThenElse(inside, LoadChars(line.data() + at), hn::Set(tag, '\n')), at);
  return !hn::AllFalse(tag, hn::Eq(least, hn::Zero(tag)));
}

std::optional<FoundFields> CheckUnquotedKernel(std::string_view line, char separator) {
  const LineScan scan = ScanLine(line, separator, [](size_t, uint64_t) {});
  if (!scan.plain || scan.quoted) return std::nullopt;
  return FoundFields{.marked = scan.marked};
}

std::optional<FoundFields> FindUniformFieldsKernel(std::span<const Record> records, char separator,
                                                   size_t fields, bool allows_more,
                                                   FieldTable& table) {
  const size_t count = records.size();
  const auto end_of = [&](const Record& record) { return record.data + record.size - table.text; };
  const std::optional<std::string_view> joined = JoinRecords(records, separator);
  if (!joined) return std::nullopt;
  const std::string_view text = *joined;
  const size_t gap = count > 1 ? records[1].data - table.text - end_of(records[0]) : 1;
  bool special = false;
  table.bounds[0] = 0;
  uint32_t* const last =
      AppendBounds(text, separator, table.bounds + 1,
                   table.bounds + count * (fields + FieldTable::kSpareBounds), special);
  if (last == nullptr) return std::nullopt;
  *last = text.size() + 1;
  // Where a line ended in two bytes lies one more field, which is empty.
  const size_t all_fields = last - table.bounds + gap - 1;
  table.stride = all_fields / count;
  const size_t found = table.stride - (gap - 1);
  if (all_fields % count != 0 || found < fields || (found > fields && !allows_more)) {
    return std::nullopt;
  }
  size_t differences = 0;
  for (size_t index = 0; index < count; ++index) {
    differences |= table.row(index)[0] ^ (records[index].data - table.text);
    differences |= table.row(index)[found] ^ (end_of(records[index]) + 1);
  }
  if (differences != 0) return std::nullopt;
  return special ? CheckUnquotedKernel(text, separator) : FoundFields{};
}

size_t FindPairsKernel(std::string_view text, uint32_t* bounds) {
  const Chars tag;
  uint32_t* out = bounds;
  *out++ = 0;
  uint64_t faults = 0;
  uint64_t in_value = 0;  // All ones from a colon to the next space.
  for (size_t at = 0; at < text.size(); at += hn::Lanes(tag)) {
    const auto chars = LoadChars(text.data() + at);
    const uint64_t inside = LowBits(text.size() - at);
    const auto bits = [&](char byte) HWY_ATTR {
      return MaskBits(tag, hn::Eq(chars, hn::Set(tag, byte))) & inside;
    };
    const uint64_t colons = bits(':');
    const uint64_t separators = colons | bits(' ');
    const uint64_t values = RunningParity(separators) ^ in_value;
    faults |= ((values & separators) ^ colons) | bits('\0');
    in_value = 0 - (values >> 63);
    out = AppendOffsets(separators, at + 1, out);
  }
  *out = text.size() + 1;
  return faults == 0 && in_value != 0 ? (out - bounds) / 2 : 0;
}

}  // namespace
}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(FindLineEndsKernel);
HWY_EXPORT(IsPlainLineKernel);
HWY_EXPORT(MarkSeparatorsKernel);
HWY_EXPORT(CheckUnquotedKernel);
HWY_EXPORT(FindFieldsKernel);
HWY_EXPORT(FindUniformFieldsKernel);
HWY_EXPORT(FindPairsKernel);

size_t FindLineEnds(std::string_view text, char stop, std::span<uint32_t> ends) {
  return HWY_DYNAMIC_DISPATCH(FindLineEndsKernel)(text, stop, ends);
}

bool IsPlainLine(std::string_view line, char separator) {
  return HWY_DYNAMIC_DISPATCH(IsPlainLineKernel)(line, separator);
}

std::optional<std::string_view> JoinRecords(std::span<const Record> records, char separator) {
  const Record& first = records.front();
  const Record& last = records.back();
  if (last.size == 0 || (records.size() > 1 && records[1].data > first.data + first.size + 2) ||
      first.text().find('"') != std::string_view::npos) {
    return std::nullopt;
  }
  for (const Record& record : records) record.data[record.size] = separator;
  for (const Record& record : records.subspan(1)) record.data[-1] = separator;
  return std::string_view(first.data, last.data + last.size);
}

bool MarkSeparators(std::string_view line, char separator, uint8_t* bits) {
  return HWY_DYNAMIC_DISPATCH(MarkSeparatorsKernel)(line, separator, bits);
}

std::optional<FoundFields> CheckUnquoted(std::string_view line, char separator) {
  return HWY_DYNAMIC_DISPATCH(CheckUnquotedKernel)(line, separator);
}

FoundFields FindFields(std::span<const Record> records, char separator, size_t fields,
                       bool allows_more, FieldTable& table) {
  table.stride = fields + FieldTable::kSpareBounds;
  return HWY_DYNAMIC_DISPATCH(FindFieldsKernel)(records, separator, fields, allows_more, table);
}

std::optional<FoundFields> FindUniformFields(std::span<const Record> records, char separator,
                                             size_t fields, bool allows_more, FieldTable& table) {
  return HWY_DYNAMIC_DISPATCH(FindUniformFieldsKernel)(records, separator, fields, allows_more,
                                                       table);
}

size_t FindPairs(std::string_view text, uint32_t* bounds) {
  return HWY_DYNAMIC_DISPATCH(FindPairsKernel)(text, bounds);
}

}  // namespace nightjar
#endif
