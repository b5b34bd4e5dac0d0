#include "input/column_types.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "input/column_encoder.h"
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
    const std::optional<double> number = ReadNumber(text, column.comma);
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

std::optional<TimeForm> TryTimeForm(const ColumnSample& column, pb::ColumnEncoding::Digits digits) {
  TimeForm form{.digits = digits, .has_hours = false, .has_weekdays = false, .written = true};
  double present = 0;
  double plausible = 0;
  for (const std::string& text : column.values) {
    if (IsMissingNumber(text)) continue;
    ++present;
    const std::optional<Moment> moment = ParseTimestamp(text, digits);
    if (!moment || moment->year.value_or(2000) < 1990 || moment->year > 2060) {
      if (present - plausible > (1 - kNearlyAll) * static_cast<double>(column.values.size())) break;
      continue;
    }
    ++plausible;
    form.has_hours |= moment->hour.has_value();
    form.has_weekdays |= moment->weekday.has_value();
    form.written &= moment->year && text.find_first_of("-/.,") <= 4;
  }
  return plausible > 0 && plausible >= kNearlyAll * present ? std::optional(form) : std::nullopt;
}

}  // namespace

bool IsIdName(std::string_view name) {
  constexpr std::array<std::string_view, 12> kWords{"id",  "ids",     "key",   "code",
                                                    "zip", "zipcode", "hash",  "version",
                                                    "ip",  "sku",     "index", "postcode"};
  const std::string folded = FoldName(name);
  return NameHasWord(name, kWords) ||
         (folded.ends_with("id") && !folded.ends_with("bid") && !folded.ends_with("paid"));
}

pb::ColumnEncoding::Comma FindComma(std::span<const std::string> values) {
  bool has_commas = false;
  bool thousands = false;
  bool decimal = false;
  bool has_small_integers = false;
  bool has_others = false;
  for (const std::string& text : values) {
    const size_t comma = text.rfind(',');
    has_commas |= comma != std::string::npos;
    const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber);
    if (!number) continue;
    const size_t point = text.rfind('.');
    if (comma != std::string::npos) {
      const bool groups = text.find(',') < comma || (point != std::string::npos && point > comma);
      (groups ? thousands : decimal) = true;
    } else if (*number != 0) {
      const bool small = *number == std::trunc(*number) && std::abs(*number) < 1000;
      (small ? has_small_integers : has_others) = true;
    }
  }
  // Beside 12 and 987, a writer who meant 1,234 as a fraction would have written 1,2 too.
  thousands |= has_commas && !decimal && has_small_integers && !has_others;
  if (thousands == decimal) return pb::ColumnEncoding::UNCLEAR;
  return thousands ? pb::ColumnEncoding::THOUSANDS : pb::ColumnEncoding::DECIMAL;
}

void AllowWords(const ColumnSample& column, bool is_new, pb::ColumnEncoding& encoding) {
  constexpr size_t kMostWords = 32;
  constexpr double kNegligible = 0.002;
  if (encoding.declared()) return;
  const ColumnEncoder encoder("", encoding);
  std::map<std::string_view, int> words;
  for (const std::string& text : column.values) {
    if (!encoder.Encode(text)) ++words[WithoutSpaces(text)];
  }
  // The share of words seen once is about that of the words which the sample missed.
  const size_t once = std::ranges::count(words, 1, &decltype(words)::value_type::second);
  const bool varied =
      once > kMostPlaceholders &&
      static_cast<double>(once) > kNegligible * static_cast<double>(column.values.size());
  if (varied || words.size() + encoding.words_size() > kMostWords) {
    encoding.set_any_text(is_new || encoding.any_text());
    return;
  }
  if (!is_new && words.size() > kMostPlaceholders) return;
  for (const auto& [word, rows] : words) {
    // With a digit, it is a value in a form that is not understood.
    if (std::ranges::none_of(word, absl::ascii_isdigit) || (is_new && rows > 1)) {
      encoding.add_words(std::string(word));
    }
  }
}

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
  using pb::ColumnEncoding;
  std::optional<TimeForm> form;
  for (const auto digits :
       {ColumnEncoding::YYYYMMDD, ColumnEncoding::YYMMDDHH, ColumnEncoding::EPOCH}) {
    if (!form) form = TryTimeForm(column, digits);
  }
  if (form && form->written) form->digits = ColumnEncoding::EPOCH;
  if (form && form->has_weekdays) return form;
  const auto month_first = TryTimeForm(column, ColumnEncoding::MONTH_FIRST);
  const auto day_first = TryTimeForm(column, ColumnEncoding::DAY_FIRST);
  if (month_first.has_value() != day_first.has_value())
    return month_first ? month_first : day_first;
  constexpr std::array<std::string_view, 4> kWords{"date", "datetime", "timestamp", "ts"};
  if (form || !NameHasWord(column.name, kWords)) return form;
  return TryTimeForm(column, ColumnEncoding::SERIAL);
}

void NoteWeekdays(const ColumnSample& column, pb::ColumnEncoding& encoding) {
  constexpr uint32_t kWeek = 0x7f;
  std::array<double, 7> rows{};
  double all = 0;
  for (const std::string& text : column.values) {
    const std::optional<Moment> moment = ParseTimestamp(text, encoding.digits());
    if (!moment || !moment->weekday) continue;
    ++rows[*moment->weekday];
    ++all;
  }
  uint32_t unseen = encoding.one_day() ? kWeek : encoding.unseen_weekdays();
  for (size_t day = 0; day < rows.size(); ++day) {
    if (rows[day] + rows[(day + 1) % rows.size()] >= kNearlyAll * all) return;
    if (rows[day] >= all / 50) unseen &= ~(1U << day);
  }
  encoding.set_one_day(false);
  encoding.set_unseen_weekdays(unseen);
  for (uint32_t day = 0; day < rows.size(); ++day) {
    if (rows[day] >= all / 50 && rows[(day + 1) % rows.size()] < all / 50) {
      encoding.set_last_weekday(day);
    }
  }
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
