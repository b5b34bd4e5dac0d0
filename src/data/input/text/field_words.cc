#include "data/input/text/field_words.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "data/input/text/field_words.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"
#include "data/input/text/word_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {

// Where each record's next field begins, counted from the first record.
struct RecordPlaces {
  explicit HWY_INLINE RecordPlaces(std::span<const Record> records) {
    for (size_t row = 0; row < records.size(); ++row) {
      next[row] = records[row].data - records[0].data;
      ends[row] = next[row] + records[row].size + 1;
    }
  }

  HWY_INLINE bool AnyIsBeyondEnd() const {
    uint32_t room = 0;
    for (size_t row = 0; row < kBatchRecords; ++row) room |= ends[row] - next[row];
    return room >> 31 != 0;
  }
  HWY_INLINE bool AreAtEnds() const { return std::ranges::equal(next, ends); }

  HWY_ALIGN uint32_t next[kBatchRecords] = {};
  HWY_ALIGN uint32_t ends[kBatchRecords] = {};
};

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

// Interleaves words, and then pairs of them twice.
HWY_INLINE void Transpose(__m512i (&rows)[8]) {
  const auto round = [&](size_t distance, auto even, auto odd) HWY_ATTR
      __attribute__((always_inline)) {
    HWY_UNROLL(8)
    for (size_t i = 0; i < 8; ++i) {
      if ((i & distance) != 0) continue;
      const Word upper{rows[i]};
      const Word lower{rows[i + distance]};
      rows[i] = even(upper, lower);
      rows[i + distance] = odd(upper, lower);
    }
  };
  round(
      1, [](Word a, Word b) HWY_ATTR { return hn::InterleaveLower(Words(), a, b).raw; },
      [](Word a, Word b) HWY_ATTR { return hn::InterleaveUpper(Words(), a, b).raw; });
  const auto even = [](Word a, Word b)
                        HWY_ATTR { return _mm512_maskz_shuffle_i64x2(0xff, a.raw, b.raw, 0x88); };
  const auto odd = [](Word a, Word b)
                       HWY_ATTR { return _mm512_maskz_shuffle_i64x2(0xff, a.raw, b.raw, 0xdd); };
  round(2, even, odd);
  round(4, even, odd);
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

// Whether the line holds a NUL, CR, space, quote, point or backslash.
HWY_INLINE bool MayHoldSpecials(std::string_view line) {
  alignas(64) static constexpr auto kByLowBits = [] {
    std::array<char, 64> specials{};
    for (const char special : std::string_view("\r \".\\")) specials[special % 64] = special;
    return specials;
  }();
  const auto zero_if_special = [](__m512i chars) HWY_ATTR {
    return _mm512_xor_si512(chars, _mm512_permutexvar_epi8(chars, _mm512_load_si512(&kByLowBits)));
  };
  const size_t head = std::min(line.size(), -reinterpret_cast<uintptr_t>(line.data()) % 64);
  const auto part = [&](size_t at, size_t size) HWY_ATTR {
    return zero_if_special(
        _mm512_mask_loadu_epi8(_mm512_set1_epi8('a'), LowBits(size), line.data() + at));
  };
  __m512i least = part(0, head);
  size_t at = head;
  HWY_UNROLL(4)
  for (; at + 64 <= line.size(); at += 64)
    least = _mm512_min_epu8(least, zero_if_special(_mm512_load_si512(line.data() + at)));
  least = _mm512_min_epu8(least, part(at, line.size() - at));
  return _mm512_testn_epi8_mask(least, least) != 0;
}

// Seven short fields and their separators fit one vector. Cuts `fields` of them from each record's
// next 64 bytes, and moves `places` past them. False if one is long.
HWY_INLINE bool CutGroup(const char* text, uint32_t* places, size_t count, char separator,
                         size_t fields, FieldWords* words) {
  const hn::Full512<uint8_t> tag;
  const auto iota = hn::Iota(tag, 0);
  HWY_ALIGN uint64_t all_ends[kBatchRecords];  // Each byte is where a field ends.
  HWY_UNROLL(8)
  for (size_t row = 0; row < count; ++row) {
    const __mmask64 found =
        _mm512_cmpeq_epi8_mask(_mm512_loadu_si512(text + places[row]), _mm512_set1_epi8(separator));
    const hn::Vec512<uint8_t> ends{
        _mm512_mask_compress_epi8(hn::Set(tag, 100).raw, found, iota.raw)};
    _mm_storeu_si64(&all_ends[row], hn::LowerHalf(hn::LowerHalf(ends)).raw);
  }
  auto longest = hn::Zero(tag);
  for (size_t row = 0; row < count; row += 8) {
    const auto ends = hn::BitCast(tag, hn::Load(Words(), all_ends + row));
    const Word begins = hn::ShiftLeft<8>(hn::BitCast(Words(), hn::Add(ends, hn::Set(tag, 1))));
    const auto sizes = hn::Sub(ends, hn::BitCast(tag, begins));
    longest = hn::Max(longest, sizes);
    __m512i block[8];
    HWY_UNROLL(8)
    for (size_t i = 0; i < 8; ++i) {
      // Word f gets the 8 bytes from where field f begins.
      const auto own_field = hn::Add(hn::ShiftRight<3>(iota), hn::Set(tag, 8 * i));
      const hn::Vec512<uint8_t> begin{_mm512_permutexvar_epi8(own_field.raw, begins.raw)};
      block[i] = _mm512_permutexvar_epi8(hn::Add(begin, hn::And(iota, hn::Set(tag, 7))).raw,
                                         _mm512_loadu_si512(text + places[row + i]));
    }
    Transpose(block);
    const auto byte_of = [](Word word, int index) HWY_ATTR {
      return hn::And(hn::ShiftRightSame(word, 8 * index), Splat(0xff));
    };
    const Word bits = hn::ShiftLeft<3>(hn::BitCast(Words(), sizes));
    HWY_UNROLL(7)
    for (int i = 0; i < 7; ++i) {
      // A shift of 64 gives 0.
      const Word beyond{_mm512_sllv_epi64(Splat(UINT64_MAX).raw, byte_of(bits, i).raw)};
      hn::Store(hn::AndNot(beyond, Word{block[i]}), Words(), &words[i][row]);
    }
    const hn::Full256<uint32_t> half;
    const auto passed = hn::TruncateTo(half, byte_of(begins, static_cast<int>(fields)));
    hn::Store(hn::Add(hn::Load(half, places + row), passed), half, places + row);
  }
  const uint64_t wanted = LowBits(fields) * 0x0101010101010101;  // A bit for each record's field.
  return (MaskBits(tag, hn::Gt(longest, hn::Set(tag, 8))) & wanted) == 0;
}

std::optional<bool> CutShortFieldsKernel(std::span<const Record> records, char separator,
                                         size_t fields, FieldWords* words) {
  constexpr size_t kGroup = 7;
  RecordPlaces places(records);
  const size_t count = (records.size() + 7) / 8 * 8;
  // The first record stands in for those that a last vector lacks.
  for (size_t row = records.size(); row < count; ++row) places.ends[row] = places.ends[0];
  for (size_t first = 0; first < fields; first += kGroup) {
    const bool are_short = CutGroup(records[0].data, places.next, count, separator,
                                    std::min(kGroup, fields - first), words + first);
    if (!are_short || places.AnyIsBeyondEnd()) return std::nullopt;
  }
  if (!places.AreAtEnds()) return std::nullopt;
  return MayHoldSpecials({records[0].data, records.back().data + records.back().size});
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

#if HWY_TARGET == HWY_SCALAR
std::optional<bool> CutShortFieldsKernel(std::span<const Record>, char, size_t, FieldWords*) {
  return std::nullopt;
}
#elif HWY_TARGET != HWY_AVX3_DL
// Copies the first 8 bytes of each record's next fields, and moves `places` past them. The
// separators of up to six short fields are among the 57 bits that one load is sure to give.
template <size_t kFields>
HWY_INLINE void CopyStarts(const char* text, const uint8_t* separators, std::span<uint32_t> places,
                           FieldWords* words) {
  for (size_t row = 0; row < places.size(); ++row) {
    const size_t place = places[row];
    uint64_t ends = 0;
    std::memcpy(&ends, separators + place / 8, sizeof ends);
    ends >>= place % 8;
    const char* const after = text + place + 1;
    ptrdiff_t end = -1;
    HWY_UNROLL(6)
    for (size_t field = 0; field < kFields; ++field, ends &= ends - 1) {
      std::memcpy(&words[field][row], after + end, sizeof(uint64_t));
      end = std::countr_zero(ends);
    }
    places[row] = place + end + 1;
  }
}

// Clears each word from its first separator on, and returns how many bytes are left in all.
HWY_INLINE size_t EndAtSeparators(std::span<FieldWords> fields, size_t count, char separator) {
  const hn::Repartition<uint8_t, Words> bytes;
  auto kept_bytes = hn::Zero(bytes);
  for (FieldWords& words : fields) {
    for (size_t row = count; row % hn::Lanes(Words()) != 0; ++row)
      words[row] = static_cast<uint8_t>(separator);
    ChangeEach(words.data(), words.data(), (count + hn::Lanes(Words()) - 1) & -hn::Lanes(Words()),
               [&](Word word, size_t) HWY_ATTR {
                 const Word found = hn::BitCast(
                     Words(), hn::VecFromMask(bytes, hn::Eq(hn::BitCast(bytes, word),
                                                            hn::Set(bytes, separator))));
                 const Word kept = hn::AndNot(found, hn::Sub(found, Splat(1)));
                 kept_bytes = hn::Sub(kept_bytes, hn::BitCast(bytes, kept));
                 return hn::And(word, kept);
               });
  }
  return hn::GetLane(hn::SumOfLanes(Words(), hn::SumsOf8(kept_bytes)));
}

// A long field leaves a word of 8 bytes, so it shows when the words' lengths are added up.
std::optional<bool> CutShortFieldsKernel(std::span<const Record> records, char separator,
                                         size_t fields, FieldWords* words) {
  constexpr size_t kGroup = 6;
  const std::string_view line(records[0].data, records.back().data + records.back().size);
  RecordPlaces places(records);
  size_t unseen_bytes = 0;
  for (const Record& record : records) unseen_bytes += record.size + 1 - fields;
  if (unseen_bytes > 8 * fields * records.size()) return std::nullopt;
  const auto separators = std::make_unique_for_overwrite<uint8_t[]>(line.size() / 8 + 17);
  std::fill_n(&separators[line.size() / 8], 17, 0);
  const bool special = MarkSeparators(line, separator, separators.get());
  for (size_t first = 0; first < fields; first += kGroup) {
    const size_t count = std::min(kGroup, fields - first);
    const std::span<uint32_t> next(places.next, records.size());
    if (count == kGroup) {
      CopyStarts<kGroup>(line.data(), separators.get(), next, words + first);
    }
    for (size_t i = 0; count < kGroup && i < count; i += 2) {
      if (i + 1 < count) {
        CopyStarts<2>(line.data(), separators.get(), next, words + first + i);
      } else {
        CopyStarts<1>(line.data(), separators.get(), next, words + first + i);
      }
      if (places.AnyIsBeyondEnd()) return std::nullopt;
    }
    if (places.AnyIsBeyondEnd()) return std::nullopt;
    unseen_bytes -= EndAtSeparators({words + first, count}, records.size(), separator);
  }
  if (unseen_bytes != 0 || !places.AreAtEnds()) return std::nullopt;
  return special;
}
#endif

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

}  // namespace
}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(LoadWordsKernel);
HWY_EXPORT(CutShortFieldsKernel);

void LoadWords(const FieldTable& table, size_t field, size_t fields, size_t count,
               LoadedFields& loaded) {
  HWY_DYNAMIC_DISPATCH(LoadWordsKernel)(table, field, fields, count, loaded);
}

std::optional<bool> CutShortFields(std::span<const Record> records, char separator, size_t fields,
                                   FieldWords* words) {
  return HWY_DYNAMIC_DISPATCH(CutShortFieldsKernel)(records, separator, fields, words);
}

}  // namespace nightjar
#endif
