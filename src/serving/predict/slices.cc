#include "serving/predict/slices.h"

#include <absl/strings/str_cat.h>

#include "data/input/encode/column_encoder.h"
#include "io/blob/backend.h"

namespace nightjar {
namespace {

constexpr size_t kMostSlices = 1'000'000;
constexpr size_t kMostSingleNumbers = 32;  // Enough for the hours of a day, or days of a month.
constexpr uint64_t kNumberBuckets = 10;

// The values that one column's slices have, in order.
struct SliceValues {
  Names names;
  std::vector<uint32_t> of_code;  // For each code of CodedTexts, its place in `names`.
};

struct CountedNumber {
  double number;
  uint32_t code;
  uint64_t records;
};

// Null unless the model reads that column as a number.
const pb::ColumnEncoding* EncodingOfNumber(const pb::InputSpec& input, const std::string& column) {
  const std::optional<std::string> source = FindInputColumn(input, column);
  for (const pb::ColumnEncoding& encoding : input.encodings()) {
    if (encoding.source() == source && encoding.type() == pb::ColumnEncoding::NUMBER)
      return &encoding;
  }
  return nullptr;
}

// Equal numbers share a bucket. One that has a bucket's worth of records, as 0 often has, gets its
// own, and the rest are divided anew.
void AddBuckets(std::span<const CountedNumber> sorted, std::span<const std::string_view> texts,
                SliceValues& values) {
  std::vector<std::pair<size_t, uint64_t>> runs;  // Of equal numbers: their end, and their records.
  uint64_t left = 0;
  for (size_t i = 0; i < sorted.size(); ++i) {
    if (i == 0 || sorted[i].number != sorted[i - 1].number) runs.emplace_back();
    runs.back() = {i + 1, runs.back().second + sorted[i].records};
    left += sorted[i].records;
  }
  size_t begin = 0;
  for (size_t run = 0, buckets = kNumberBuckets; run < runs.size(); --buckets) {
    uint64_t taken = runs[run++].second;
    // A run joins if that brings the bucket nearer to its share.
    while (run < runs.size() && buckets * (2 * taken + runs[run].second) <= 2 * left) {
      taken += runs[run++].second;
    }
    left -= taken;
    const auto bucket = sorted.subspan(begin, runs[run - 1].first - begin);
    begin += bucket.size();
    for (const CountedNumber& each : bucket) values.of_code[each.code] = values.names.size();
    std::string name = PlainSpelling(texts[bucket.front().code]);
    if (bucket.back().number != bucket.front().number) {
      absl::StrAppend(&name, "..", PlainSpelling(texts[bucket.back().code]));
    }
    values.names.push_back(std::move(name));
  }
}

SliceValues FindValues(const CodedTexts& column, const pb::ColumnEncoding* as_number) {
  const std::vector<std::string_view> texts = column.TextsByCode();
  std::vector<uint64_t> records(texts.size());
  for (const uint32_t code : column.codes()) ++records[code];
  const auto number_of = [&](std::string_view text) {
    return as_number != nullptr ? ReadNumber(text, as_number->comma()) : std::nullopt;
  };
  std::vector<CountedNumber> numbers;
  std::vector<std::pair<std::string, uint32_t>> others;  // With their codes.
  for (uint32_t code = 0; code < texts.size(); ++code) {
    if (const std::optional<double> number = number_of(texts[code]);
        number && !std::isnan(*number)) {
      numbers.push_back({*number, code, records[code]});
    } else {
      others.emplace_back(PlainSpelling(texts[code]), code);
    }
  }
  if (numbers.size() <= kMostSingleNumbers) {
    for (const CountedNumber& each : std::exchange(numbers, {})) {
      others.emplace_back(PlainSpelling(texts[each.code]), each.code);
    }
  }
  SliceValues values{.of_code = std::vector<uint32_t>(texts.size())};
  std::ranges::sort(others, IsNaturallyBefore,
                    [](const auto& other) -> const std::string& { return other.first; });
  absl::flat_hash_map<std::string, uint32_t> places;
  for (const auto& [name, code] : others) {
    const auto [place, is_new] = places.try_emplace(name, values.names.size());
    if (is_new) values.names.push_back(name);
    values.of_code[code] = place->second;
  }
  std::ranges::sort(numbers, {},
                    [](const auto& each) { return std::pair(each.number, each.code); });
  AddBuckets(numbers, texts, values);
  return values;
}

}  // namespace

absl::StatusOr<std::vector<RecordSlice>> SliceRecords(const ScoredData& data,
                                                      const Names& columns) {
  if (columns.empty()) return std::vector<RecordSlice>();
  std::vector<RecordSlice> slices(1);
  for (uint32_t record = 0; record < data.records.size(); ++record) {
    if (data.records.Teaches(record, 0)) slices[0].records.push_back(record);
  }
  for (size_t column = 0; column < columns.size(); ++column) {
    const CodedTexts& texts = data.records.by[column];
    const SliceValues values = FindValues(texts, EncodingOfNumber(data.input, columns[column]));
    std::vector<std::vector<uint32_t>> by_value(values.names.size());
    for (const RecordSlice& whole : std::exchange(slices, {})) {
      std::vector<uint32_t> present;
      for (const uint32_t record : whole.records) {
        const uint32_t value = values.of_code[texts.codes()[record]];
        if (by_value[value].empty()) present.push_back(value);
        by_value[value].push_back(record);
      }
      if (slices.size() + present.size() > kMostSlices) {
        return absl::InvalidArgumentError("--by gives over a million different values");
      }
      std::ranges::sort(present);
      for (const uint32_t value : present) {
        slices.push_back({whole.values, std::exchange(by_value[value], {})});
        slices.back().values.push_back(values.names[value]);
      }
    }
  }
  return slices;
}

}  // namespace nightjar
