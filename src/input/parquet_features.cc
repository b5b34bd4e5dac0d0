#include "input/parquet_features.h"

#include "input/field_kernels.h"
#include "input/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

// Each faster way gives what Encode would for the entry's text.
class EntryEncoder {
 public:
  EntryEncoder(const ColumnEncoder& encoder, const ParquetEntries& entries,
               EntryTable<Feature>& table)
      : encoder_(encoder), entries_(entries), table_(table) {}

  void Fill(std::span<Feature> out) {
    const ColumnEncoding::Type type = encoder_.type();
    const ValueKind kind = entries_.type.kind;
    if (encoder_.passing()) {
      std::ranges::fill(out, encoder_.Encode("").value_or(0));
    } else if (type == ColumnEncoding::CATEGORY && kind != ValueKind::kBoolean) {
      // Only a point or a backslash can make a text another spelling of a value.
      const bool respelt = kind != ValueKind::kText || entries_.text.find('.') != kNone ||
                           entries_.text.find('\\') != kNone;
      for (size_t i = 0; i < out.size(); ++i) {
        const std::string_view text = entries_.Spell(i, buffer_);
        out[i] = respelt ? encoder_.EncodeCategory(text) : HashText(encoder_.seed(), text);
      }
      encoder_.MergeEmpty(out);
    } else if (type == ColumnEncoding::NUMBER &&
               (kind == ValueKind::kSigned || kind == ValueKind::kDouble ||
                kind == ValueKind::kFloat)) {
      for (size_t first = 0; first < out.size(); first += kBatchRecords) {
        FillNumbers(first, out.subspan(first, std::min(kBatchRecords, out.size() - first)));
      }
    } else if (TravelsAsText(kind)) {
      for (size_t i = 0; i < out.size(); ++i) out[i] = FromText(i);
    } else {
      const bool by_hour = kind == ValueKind::kTimestamp &&
                           (type == ColumnEncoding::HOUR || type == ColumnEncoding::WEEKDAY);
      FillWithMemos(by_hour ? 3600 * entries_.type.ticks_per_second : 1, out);
    }
  }

 private:
  Feature FromText(size_t entry) {
    const std::string_view text = entries_.Spell(entry, buffer_);
    const std::optional<Feature> feature = encoder_.Encode(text);
    if (!feature) table_.Refuse(entries_.first + entry, encoder_.Fault(text));
    return feature.value_or(0);
  }

  // A float's text is a slightly different number, which a bucket's edge may part from it. So both
  // ends of a range around it are hashed, and where they differ the text decides.
  void FillNumbers(size_t first, std::span<Feature> out) {
    const ValueKind kind = entries_.type.kind;
    const double margin = kind == ValueKind::kFloat ? 0x1p-23 : 0;
    FieldWords low;   // NOLINT(*-member-init)
    FieldWords high;  // NOLINT(*-member-init)
    RowMask odd = 0;
    for (size_t i = 0; i < out.size(); ++i) {
      const uint64_t word = entries_.words[first + i];
      const double value = kind == ValueKind::kSigned
                               ? static_cast<double>(static_cast<int64_t>(word))
                               : std::bit_cast<double>(word);
      const double size = std::abs(value);
      odd |= RowMask{!(size < kMaxBucketedNumber / 2) || (size > 0 && size < 0x1p-126)} << i;
      low[i] = std::bit_cast<uint64_t>(value * (1 - margin));
      high[i] = std::bit_cast<uint64_t>(value * (1 + margin));
    }
    HashNumbers(low.data(), out.size(), encoder_.seed(), encoder_.cuts());
    if (margin > 0) HashNumbers(high.data(), out.size(), encoder_.seed(), encoder_.cuts());
    for (size_t i = 0; i < out.size(); ++i) {
      const bool certain = (odd >> i & 1) == 0 && (margin == 0 || low[i] == high[i]);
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
  const ParquetEntries& entries_;
  EntryTable<Feature>& table_;
  ParquetEntries::Buffer buffer_{};
};

}  // namespace

void EncodeEntries(const ColumnEncoder& encoder, const ParquetColumn& column,
                   EntryTable<Feature>& table) {
  table.UpdateAll(column, [&](const ParquetEntries& entries, std::span<Feature> out) {
    EntryEncoder(encoder, entries, table).Fill(out);
  });
}

}  // namespace nightjar
