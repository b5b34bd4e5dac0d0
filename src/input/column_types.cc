#include "input/column_types.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "input/column_names.h"
#include "input/feature_hash.h"
#include "input/timestamps.h"
#include "input/values.h"

namespace nightjar {
namespace {

constexpr double kNearlyAll = 0.95;   // Of the values present. The rest may be typing errors.
constexpr size_t kFewIntegers = 64;   // So few are learnt well enough one by one.
constexpr double kLongInteger = 1e8;  // A typical value of nine digits or more marks an id.

struct Tally {
  double rows = 0;
  double labels = 0;
};

struct Numbers {
  std::map<double, Tally> values;
  double rows = 0;
  double others = 0;                 // Present, but no number.
  std::set<std::string_view> words;  // Their first few spellings.
  bool fractional = false;
  bool zero_padded = false;
  bool counts_up = true;  // As row numbers do.
};

Numbers ReadNumbers(const ColumnSample& column) {
  Numbers numbers;
  for (size_t row = 0; row < column.values.size(); ++row) {
    const std::string& text = column.values[row];
    const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber);
    if (!number) {
      if (IsMissingNumber(text)) continue;
      ++numbers.others;
      if (numbers.words.size() <= kMostPlaceholders) numbers.words.insert(text);
      continue;
    }
    numbers.fractional |= *number != std::trunc(*number);
    numbers.zero_padded |= text[0] == '0' && absl::ascii_isdigit(text[1]);
    numbers.counts_up &= numbers.values.empty() || *number > numbers.values.rbegin()->first;
    Tally& tally = numbers.values[*number];
    ++tally.rows;
    tally.labels += column.labels[row];
    ++numbers.rows;
  }
  return numbers;
}

bool IsIdName(std::string_view name) {
  constexpr std::array<std::string_view, 12> kWords{"id",  "ids",     "key",   "code",
                                                    "zip", "zipcode", "hash",  "version",
                                                    "ip",  "sku",     "index", "postcode"};
  const std::string folded = FoldName(name);
  return NameHasWord(name, kWords) ||
         (folded.ends_with("id") && !folded.ends_with("bid") && !folded.ends_with("paid"));
}

bool IsMeasurementName(std::string_view name) {
  constexpr std::array<std::string_view, 30> kWords{
      "price",    "cost",    "amount", "bid",    "cents",   "micros",  "revenue", "income",
      "count",    "cnt",     "num",    "total",  "views",   "visits",  "age",     "score",
      "duration", "latency", "dwell",  "ms",     "seconds", "minutes", "days",    "distance",
      "length",   "bytes",   "spend",  "salary", "balance", "quantity"};
  return NameHasWord(name, kWords);
}

// Whether close values have similar labels, by an analysis of variance over eighths of the range.
// Each distinct value counts once, or a few popular ids would pass for a trend.
bool SizeTellsLabel(const Numbers& numbers) {
  constexpr size_t kGroups = 8;
  constexpr double kChanceLimit = 30;  // Chi-squared with 7 degrees exceeds it once in 10,000.
  std::array<Tally, kGroups> groups{};
  double sum = 0;
  double squares = 0;
  for (size_t rank = 0; const auto& [value, tally] : numbers.values) {
    const double mean = tally.labels / tally.rows;
    Tally& group = groups[rank++ * kGroups / numbers.values.size()];
    ++group.rows;
    group.labels += mean;
    sum += mean;
    squares += mean * mean;
  }
  const auto count = static_cast<double>(numbers.values.size());
  double between = -sum * sum / count;
  for (const Tally& group : groups) between += group.labels * group.labels / group.rows;
  const double variance = (squares - sum * sum / count) / count;
  return variance > 1e-9 && between > kChanceLimit * variance;
}

ColumnKind KindOfIntegers(const ColumnSample& column, const Numbers& numbers) {
  const size_t distinct = numbers.values.size();
  const bool named = IsMeasurementName(column.name);
  if (numbers.zero_padded || distinct <= (named ? kFewIntegers / 4 : kFewIntegers)) {
    return ColumnKind::kCategory;
  }
  if (named) return ColumnKind::kNumber;
  const double median = std::next(numbers.values.begin(), std::ssize(numbers.values) / 2)->first;
  if (std::abs(median) >= kLongInteger || numbers.counts_up || !SizeTellsLabel(numbers)) {
    return ColumnKind::kCategory;
  }
  const double range = numbers.values.rbegin()->first - numbers.values.begin()->first;
  const bool repeats = numbers.rows > 4 * static_cast<double>(distinct) || column.rows > 10 * range;
  return repeats ? ColumnKind::kNumberAndCategory : ColumnKind::kNumber;
}

bool IsFlag(std::span<const std::string> values) {
  const auto is_truth = [](const std::string& text) { return ParseTruth(text).has_value(); };
  const auto fits = [&](const std::string& text) {
    return is_truth(text) || IsMissingNumber(text);
  };
  return std::ranges::all_of(values, fits) && std::ranges::any_of(values, is_truth);
}

// Whether one power of two holds several values, and between them over a quarter of the rows.
bool HasCrowdedBucket(const Numbers& numbers) {
  std::map<uint64_t, double> rows;
  return std::ranges::any_of(numbers.values, [&](const auto& entry) {
    double& in_bucket = rows[Bucket(entry.first)];
    const bool shared = in_bucket > 0;
    in_bucket += entry.second.rows;
    return shared && in_bucket > numbers.rows / 4;
  });
}

}  // namespace

std::string FindEmptySpelling(const ColumnSample& column) {
  if (std::ranges::count(column.values, "") > 0) return "";
  for (const char* word : {"NULL", "null", "NaN", "nan", "N/A", "n/a", "<NA>", "None"}) {
    if (std::ranges::count(column.values, word) > 0) return word;
  }
  // Among codes like EU and US, NA is a place.
  const auto is_other_code = [](const std::string& text) {
    return text != "NA" && text.size() == 2 && std::ranges::all_of(text, absl::ascii_isupper);
  };
  const bool has_na = std::ranges::count(column.values, "NA") > 0;
  return has_na && std::ranges::none_of(column.values, is_other_code) ? "NA" : "";
}

std::optional<TimeForm> FindTimeForm(const ColumnSample& column) {
  for (const auto digits :
       {pb::ColumnEncoding::YYYYMMDD, pb::ColumnEncoding::YYMMDDHH, pb::ColumnEncoding::EPOCH}) {
    TimeForm form{.digits = digits, .has_hours = false, .has_weekdays = false, .written = true};
    double present = 0;
    double plausible = 0;
    for (const std::string& text : column.values) {
      if (IsMissingNumber(text)) continue;
      ++present;
      const std::optional<Moment> moment = ParseTimestamp(text, digits);
      if (!moment || moment->year.value_or(2000) < 1990 || moment->year > 2060) continue;
      ++plausible;
      form.has_hours |= moment->hour.has_value();
      form.has_weekdays |= moment->weekday.has_value();
      form.written &= moment->year && text.find_first_of("-/.") <= 4;
    }
    if (form.written) form.digits = pb::ColumnEncoding::EPOCH;
    if (plausible > 0 && plausible >= kNearlyAll * present) return form;
  }
  return std::nullopt;
}

bool IsOneDay(const ColumnSample& column, pb::ColumnEncoding::Digits digits) {
  std::array<double, 7> rows{};
  double all = 0;
  for (const std::string& text : column.values) {
    const std::optional<Moment> moment = ParseTimestamp(text, digits);
    if (!moment || !moment->weekday) continue;
    ++rows[*moment->weekday];
    ++all;
  }
  for (size_t day = 0; day < rows.size(); ++day) {
    if (rows[day] + rows[(day + 1) % rows.size()] >= kNearlyAll * all) return true;
  }
  return false;
}

ColumnKind InferKind(const ColumnSample& column) {
  if (IsFlag(column.values)) return ColumnKind::kFlag;
  const std::optional<TimeForm> time = FindTimeForm(column);
  if (time && (time->written || (IsTimeName(column.name) && !IsIdName(column.name)))) {
    return ColumnKind::kTimestamp;
  }
  const Numbers numbers = ReadNumbers(column);
  const bool has_placeholders =
      numbers.words.size() <= kMostPlaceholders && numbers.values.size() > kFewIntegers;
  const bool has_text = numbers.rows < kNearlyAll * (numbers.rows + numbers.others);
  if (IsIdName(column.name) || (has_text && !has_placeholders)) return ColumnKind::kCategory;
  return numbers.fractional ? ColumnKind::kNumber : KindOfIntegers(column, numbers);
}

std::vector<double> ChooseCuts(const ColumnSample& column) {
  const Numbers numbers = ReadNumbers(column);
  // Powers of two suit counts with a long tail, and cost nothing to find.
  if (!numbers.fractional && !HasCrowdedBucket(numbers)) return {};
  const double slice = numbers.rows / std::clamp(std::cbrt(column.rows), 4.0, 32.0);
  std::map<uint64_t, double> rows_ahead;
  for (const auto& [value, tally] : numbers.values) rows_ahead[Bucket(value)] += tally.rows;
  std::vector<double> cuts;
  double filled = 0;
  double before = 0;
  for (const auto& [value, tally] : numbers.values) {
    double& ahead = rows_ahead[Bucket(value)];
    if (Bucket(value) != Bucket(before)) filled = 0;
    // A popular value gets a slice of its own. A cut lies midway, where rounding cannot matter.
    if (filled >= slice / 2 && filled + tally.rows / 2 >= slice && ahead >= slice / 2) {
      cuts.push_back(before + (value - before) / 2);
      filled = 0;
    }
    filled += tally.rows;
    ahead -= tally.rows;
    before = value;
  }
  return cuts;
}

}  // namespace nightjar
