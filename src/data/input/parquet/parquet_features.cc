#include "data/input/parquet/parquet_features.h"

#include "base/vectorize.h"
#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/values.h"
#include "data/input/text/field_kernels.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

// The digits of a number below 10^8, as values from 0 to 9, with the first in the lowest byte. It
// is halved three times, and the multiplications divide all parts at once by 100 and by 10.
uint64_t EightDigits(uint64_t number) {
  const uint64_t fours = number / 10'000 | number % 10'000 << 32;
  const uint64_t hundreds = fours * 10'486 >> 20 & 0x7f'0000'007f;
  const uint64_t pairs = hundreds | (fours - 100 * hundreds) << 16;
  const uint64_t tens = pairs * 103 >> 10 & 0x000f'000f'000f'000f;
  return tens | (pairs - 10 * tens) << 8;
}

// Ids are often stored as integers. All are spelt before any is hashed, since a load that spans
// two recent stores must wait for both.
void HashIntegers(uint64_t seed, const ParquetEntries& entries, std::span<Feature> out) {
  constexpr uint64_t kEight = 100'000'000;
  constexpr uint64_t kZeros = 0x3030'3030'3030'3030;
  std::array<std::array<uint64_t, 3>, kMostVisitedEntries> texts;  // NOLINT(*-member-init)
  for (size_t i = 0; i < out.size(); ++i) {
    const uint64_t word = entries.words[i];
    const bool negative = entries.type.kind == ValueKind::kSigned && word >> 63 != 0;
    const uint64_t size = negative ? -word : word;
    const uint64_t high = EightDigits(size / kEight / kEight);
    const uint64_t middle = EightDigits(size / kEight % kEight);
    const uint64_t low = EightDigits(size % kEight);
    const int zero_bits = high != 0     ? std::countr_zero(high)
                          : middle != 0 ? 64 + std::countr_zero(middle)
                                        : 128 + std::countr_zero(low | uint64_t{1} << 56);
    texts[i] = {high | kZeros, middle | kZeros, low | kZeros};
    reinterpret_cast<char*>(&texts[i])[zero_bits / 8 - 1] = '-';
    out[i] = zero_bits / 8 - (negative ? 1 : 0);  // Where the text begins.
  }
  for (size_t i = 0; i < out.size(); ++i) {
    out[i] = HashText(seed, AsBytes<uint64_t>(texts[i]).substr(out[i]));
  }
}

// Hashes the texts of 1 to 8 bytes that have no padding, gives the others 0, and returns whether
// there were none.
NJ_VECTORIZED bool HashOneWordTexts(uint64_t seed, const ParquetEntries& entries,
                                    std::span<Feature> out) {
  const uint64_t* const places = entries.words.data();
  const char* const text = entries.text.data();
  std::array<uint64_t, kMostVisitedEntries> words;  // NOLINT(*-member-init)
#pragma GCC unroll 4
  for (size_t i = 0; i < out.size(); ++i)
    words[i] = LoadUnaligned<uint64_t>(text + (places[i] >> 32));
  uint64_t all_fit = 1;
  for (size_t i = 0; i < out.size(); ++i) {
    const uint64_t last = (places[i] & UINT32_MAX) - 1;
    const uint64_t spare_bits = 56 - 8 * (last % 8);
    const uint64_t raised = words[i] << spare_bits;
    const uint64_t fits =
        uint64_t{last < 8} & uint64_t{(words[i] & 255) > ' '} & uint64_t{raised >> 56 > ' '};
    out[i] = HashWord(seed, raised >> spare_bits) & -fits;
    all_fit &= fits;
  }
  return all_fit != 0;
}

// Gives the bits of the doubles a `margin` below and above each number, and marks the numbers that
// are too large or small for that to decide their buckets. Returns whether there were none.
NJ_VECTORIZED bool BoundNumbers(std::span<const uint64_t> words, bool integers, double margin,
                                FieldWords& low, FieldWords& high, FieldWords& unusual) {
  uint64_t any = 0;
  for (size_t i = 0; i < words.size(); ++i) {
    const double value = integers ? static_cast<double>(static_cast<int64_t>(words[i]))
                                  : std::bit_cast<double>(words[i]);
    const double size = std::abs(value);
    unusual[i] = uint64_t{!(size < kMaxBucketedNumber / 2)} |
                 (uint64_t{size > 0} & uint64_t{size < 0x1p-126});
    any |= unusual[i];
    low[i] = std::bit_cast<uint64_t>(value * (1 - margin));
    high[i] = std::bit_cast<uint64_t>(value * (1 + margin));
  }
  return any == 0;
}

absl::StatusOr<std::string_view> SpellEntryAsLearnt(const ColumnEncoding& encoding,
                                                    const ParquetEntries& entries, size_t entry,
                                                    SpellingBuffer& buffer) {
  if (!IsHeldAsText(entries.type.kind)) {
    if (entries.is_half) NJ_RETURN_IF_ERROR(CheckHalf(encoding));
    return SpellAsLearnt(entries.words[entry], entries.type, encoding, buffer);
  }
  const std::string_view text = entries.Spell(entry, buffer);
  if (entries.type.kind == ValueKind::kDecimal) return SpellDecimalAsLearnt(text, encoding, buffer);
  NJ_RETURN_IF_ERROR(CheckUuid(text, encoding));
  return text;
}

// Each faster way gives what Encode would for the entry's text.
class EntryEncoder {
 public:
  EntryEncoder(const ColumnEncoder& encoder, bool held_out, const ParquetEntries& entries,
               EntryTable<Feature>& table)
      : encoder_(encoder), held_out_(held_out), entries_(entries), table_(table) {}

  void Fill(std::span<Feature> out) {
    const ColumnEncoding::Type type = encoder_.type();
    const ValueKind kind = entries_.type.kind;
    if (encoder_.passing()) {
      std::ranges::fill(out, encoder_.Encode("").value_or(0));
    } else if (type == ColumnEncoding::CATEGORY && kind != ValueKind::kBoolean) {
      FillCategories(out);
      encoder_.MergeEmpty(out);
    } else if (type == ColumnEncoding::NUMBER &&
               (kind == ValueKind::kSigned || kind == ValueKind::kDouble ||
                kind == ValueKind::kFloat)) {
      for (size_t first = 0; first < out.size(); first += kBatchRecords) {
        FillNumbers(first, out.subspan(first, std::min(kBatchRecords, out.size() - first)));
      }
    } else if (IsHeldAsText(kind)) {
      for (size_t i = 0; i < out.size(); ++i) out[i] = FromText(i);
    } else {
      const bool by_hour = kind == ValueKind::kTimestamp &&
                           (type == ColumnEncoding::HOUR || type == ColumnEncoding::WEEKDAY);
      FillWithMemos(by_hour ? 3600 * entries_.type.ticks_per_second : 1, out);
    }
  }

 private:
  std::optional<std::string_view> Spell(size_t entry) {
    if (encoder_.type() == ColumnEncoding::TEXT && entries_.type.kind == ValueKind::kText) {
      // A binary id may begin or end with the byte of a space.
      const std::string_view bytes = entries_.TextOf(entry);
      const bool is_padded = WithoutPadding(bytes).size() < bytes.size();
      if (is_padded && (HasControlBytes(bytes) || !IsUtf8(std::string(bytes)))) return bytes;
    }
    if (!IsSpeltByEntry(encoder_)) return entries_.Spell(entry, buffer_);
    const auto text = SpellEntry(encoder_, held_out_, entries_, entry, buffer_);
    if (text.ok()) return *text;
    table_.Refuse(entries_.first + entry, std::string(text.status().message()));
    return std::nullopt;
  }

  Feature FromText(size_t entry) {
    const std::optional<std::string_view> text = Spell(entry);
    if (!text) return 0;
    const std::optional<Feature> feature = encoder_.Encode(*text);
    if (!feature)
      table_.Refuse(entries_.first + entry, encoder_.Fault(*text), encoder_.IsFatal(*text));
    return feature.value_or(0);
  }

  void FillCategories(std::span<Feature> out) {
    // Only a point or a backslash can make a text another spelling of most values.
    const ValueKind kind = entries_.type.kind;
    const bool integers = kind == ValueKind::kSigned || kind == ValueKind::kUnsigned;
    const bool reads_digits = encoder_.of_numbers() || encoder_.drops_zeros();
    const bool respelt = (!integers && (kind != ValueKind::kText || reads_digits)) ||
                         encoder_.padded_digits() > 0 || entries_.text.find('.') != kNone ||
                         entries_.text.find('\\') != kNone;
    const bool is_rewritten = integers && RespellsIntegers(encoder_.encoding());
    const uint64_t seed = encoder_.seed();
    if (entries_.text.find("\r\n") != kNone) {
      for (size_t i = 0; i < out.size(); ++i) out[i] = FromText(i);
      return;
    }
    if (respelt || is_rewritten || (held_out_ && entries_.is_uuid)) {
      for (size_t i = 0; i < out.size(); ++i) {
        const std::optional<std::string_view> text = Spell(i);
        out[i] = text ? encoder_.EncodeCategory(*text) : 0;
      }
      return;
    }
    if (integers) return HashIntegers(seed, entries_, out);
    const bool all_done = HashOneWordTexts(seed, entries_, out);
    for (size_t i = 0; !all_done && i < out.size(); ++i) {
      if (out[i] == 0) out[i] = HashText(seed, WithoutPadding(entries_.TextOf(i)));
    }
  }

  // A float's text is a slightly different number, which a bucket's edge may part from it. So both
  // ends of a range around it are hashed, and where they differ the text decides.
  void FillNumbers(size_t first, std::span<Feature> out) {
    const ValueKind kind = entries_.type.kind;
    const double margin = kind == ValueKind::kFloat ? 0x1p-23 : 0;
    FieldWords low;      // NOLINT(*-member-init)
    FieldWords high;     // NOLINT(*-member-init)
    FieldWords unusual;  // NOLINT(*-member-init)
    const bool all_usual = BoundNumbers(entries_.words.subspan(first, out.size()),
                                        kind == ValueKind::kSigned, margin, low, high, unusual);
    HashNumbers(low.data(), out.size(), encoder_.seed(), encoder_.cuts(), encoder_.octave_bits());
    if (margin == 0 && all_usual) {
      std::copy_n(low.begin(), out.size(), out.begin());
      return;
    }
    if (margin > 0)
      HashNumbers(high.data(), out.size(), encoder_.seed(), encoder_.cuts(),
                  encoder_.octave_bits());
    for (size_t i = 0; i < out.size(); ++i) {
      const bool certain = unusual[i] == 0 && (margin == 0 || low[i] == high[i]);
      out[i] = certain ? low[i] : FromText(first + i);
    }
  }

  // Words with the same quotient by `unit` have the same feature: flags have two, and the times
  // of a batch few hours.
  void FillWithMemos(int64_t unit, std::span<Feature> out) {
    constexpr int64_t kEpochSeconds = 250'000'000'000;  // Nearly the year 9999.
    std::array<std::optional<std::pair<int64_t, Feature>>, 256> memos;
    for (size_t i = 0; i < out.size(); ++i) {
      const auto word = static_cast<int64_t>(entries_.words[i]);
      const int64_t key = word / unit;
      auto& memo = memos[static_cast<uint64_t>(key) % memos.size()];
      if (word < 0 || (unit > 1 && key > kEpochSeconds / 3600) || !table_.faults().empty()) {
        out[i] = FromText(i);
        continue;
      }
      if (!memo || memo->first != key) memo = {key, FromText(i)};
      out[i] = memo->second;
    }
  }

  const ColumnEncoder& encoder_;
  const bool held_out_;
  const ParquetEntries& entries_;
  EntryTable<Feature>& table_;
  SpellingBuffer buffer_{};
};

}  // namespace

absl::StatusOr<std::string_view> SpellEntry(const ColumnEncoder& encoder, bool held_out,
                                            const ParquetEntries& entries, size_t entry,
                                            SpellingBuffer& buffer) {
  const bool is_text = IsHeldAsText(entries.type.kind);
  const bool is_typed = entries.type.kind != ValueKind::kText || entries.is_uuid;
  // Releases before 0.3.0 noted no form.
  if (is_typed && !encoder.passing() && encoder.encoding().form() != ColumnEncoding::UNNOTED) {
    auto learnt = SpellEntryAsLearnt(encoder.encoding(), entries, entry, buffer);
    if (held_out || learnt.ok()) return learnt;
  }
  const std::string_view text = entries.Spell(entry, buffer);
  if (encoder.has_whole_ids(held_out) && !encoder.passing() &&
      (is_text ? IsRounded(text)
               : IsRoundedId(entries.words[entry], entries.type, encoder.encoding()))) {
    return absl::InvalidArgumentError(RoundedIdsFault(encoder.source(), text));
  }
  if (!is_typed) NJ_RETURN_IF_ERROR(encoder.CheckPoints(text));
  return text;
}

void EncodeEntries(const ColumnEncoder& encoder, bool held_out, const ParquetColumn& column,
                   EntryTable<Feature>& table) {
  table.UpdateAll(column, [&](const ParquetEntries& entries, std::span<Feature> out) {
    EntryEncoder(encoder, held_out, entries, table).Fill(out);
  });
}

}  // namespace nightjar
