#include "data/input/schema/column_types.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/durations.h"
#include "data/input/encode/feature_hash.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

constexpr double kNearlyAll = 0.95;  // Of the values present. The rest may be typing errors.
constexpr size_t kFewIntegers = 64;  // So few are learnt well enough one by one.
constexpr size_t kMostLoggedDays = 80;
constexpr double kLongInteger = 1e8;  // A typical value of nine digits or more suggests an id.

bool NearlyAllFit(std::span<const std::string> values, bool (*fits)(const std::string&)) {
  double fitting = 0;
  double others = 0;
  for (const std::string& text : values) {
    if (!IsMissingNumber(text)) ++(fits(text) ? fitting : others);
    if (others > (1 - kNearlyAll) * static_cast<double>(values.size())) return false;
  }
  return fitting > 0 && fitting >= kNearlyAll * (fitting + others);
}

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

Numbers ReadNumbers(const ColumnSample& column, bool durations = false) {
  Numbers numbers;
  for (size_t row = 0; row < column.values.size(); ++row) {
    const std::string& text = column.values[row];
    const std::optional<double> number =
        durations ? ParseDuration(text) : ReadNumber(text, column.comma);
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
  if (numbers.zero_padded || distinct <= kFewIntegers) return ColumnKind::kCategory;
  const double median = std::next(numbers.values.begin(), std::ssize(numbers.values) / 2)->first;
  const double range = numbers.values.rbegin()->first - numbers.values.begin()->first;
  // Amounts have a long tail, whose effect few clicks cannot show. So have ids given by rank.
  const bool long_tail = median - numbers.values.begin()->first < range / 8;
  const bool tells = SizeTellsLabel(numbers);
  const bool is_amount = std::abs(median) >= kLongInteger ? long_tail && tells : long_tail || tells;
  if (!is_amount || numbers.counts_up) return ColumnKind::kCategory;
  if (!tells) return ColumnKind::kNumberAndCategory;
  const bool repeats = numbers.rows > 4 * static_cast<double>(distinct) || column.rows > 10 * range;
  return repeats ? ColumnKind::kNumberAndCategory : ColumnKind::kNumber;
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
  double others = 0;
  std::set<std::string_view> words;  // The first few of each.
  std::set<std::string_view> times;
  for (const std::string& text : column.values) {
    if (IsMissingNumber(text)) continue;
    const std::optional<CalendarTime> moment = ParseTimestamp(text, digits);
    if (!moment || !IsPlausible(*moment)) {
      ++others;
      if (words.size() <= kMostPlaceholders) {
        words.insert(text);
      } else if (others > (1 - kNearlyAll) * static_cast<double>(column.values.size())) {
        return std::nullopt;
      }
      continue;
    }
    ++form.rows;
    if (times.size() <= kFewIntegers) times.insert(text);
    form.has_hours |= moment->hour.has_value();
    form.has_weekdays |= moment->weekday.has_value();
    form.written &= moment->year && !ParseNumber(text, 1e19);
  }
  const bool has_placeholders = words.size() <= kMostPlaceholders && times.size() > kFewIntegers;
  const bool fits =
      has_placeholders || (form.rows > 0 && form.rows >= kNearlyAll * (form.rows + others));
  return fits ? std::optional(form) : std::nullopt;
}

// Bare digits may be ids as well. They are times only if they could be those of a recent log.
bool AreRecentTimes(const ColumnSample& column, const Numbers& numbers, const TimeForm& form) {
  constexpr int kFirstYear = 2010;
  constexpr double kMostSpan = 0.004;  // Of a count of time: 80 days since 1970, in any unit.
  if (numbers.values.empty()) {        // Such as 18:30. A few without seconds may be ratios.
    return std::ranges::count(column.values[0], ':') > 1 ||
           std::set(column.values.begin(), column.values.end()).size() > kFewIntegers / 4;
  }
  if (form.digits == pb::ColumnEncoding::SERIAL && !numbers.fractional) return false;
  const auto is_recent = [&, last = absl::ToCivilYear(absl::Now(), absl::UTCTimeZone()).year() +
                                    1](const std::string& text) {
    const std::optional<CalendarTime> moment = ParseTimestamp(text, form.digits);
    return moment && moment->year >= kFirstYear && moment->year <= last;
  };
  const auto recent = static_cast<double>(std::ranges::count_if(column.values, is_recent));
  const auto tail = std::ssize(numbers.values) / 20;
  const double low = std::next(numbers.values.begin(), tail)->first;
  const double high = std::next(numbers.values.rbegin(), tail)->first;
  const bool counts =
      form.digits == pb::ColumnEncoding::EPOCH || form.digits == pb::ColumnEncoding::SERIAL;
  return recent >= kNearlyAll * form.rows && (!counts || high - low <= kMostSpan * high);
}

// Whether durations such as 00:03:24 could be the times of a log, which rise or spread over its
// day.
bool AreTimesOfDay(std::span<const std::string> values) {
  constexpr double kEarlySeconds = 3 * 3600;
  double rows = 0;
  double early = 0;
  double falls = 0;
  for (double before = 0; const std::string& text : values) {
    const std::optional<double> seconds = ParseDuration(text);
    if (!seconds) continue;
    if (!ParseTimestamp(text, pb::ColumnEncoding::EPOCH)) return false;
    ++rows;
    early += *seconds < kEarlySeconds ? 1 : 0;
    falls += *seconds < std::exchange(before, *seconds) ? 1 : 0;
  }
  return 2 * early <= rows || falls <= (1 - kNearlyAll) * rows;
}

// Whether digits such as 20240131 name more days than a log has.
bool NameManyDays(std::span<const std::string> values) {
  std::set<std::string_view> days;
  for (const std::string_view text : values) days.insert(text.substr(0, 8));
  return days.size() > kMostLoggedDays;
}

bool IsFlag(std::span<const std::string> values) {
  const auto is_truth = [](const std::string& text) { return ParseTruth(text).has_value(); };
  return NearlyAllFit(values, is_truth);
}

// Whether the values are in brackets, as writers print lists.
bool AreLists(std::span<const std::string> values) {
  return NearlyAllFit(
      values, [](const std::string& text) { return text.starts_with('[') && text.ends_with(']'); });
}

// Whether the numbers recur, out of order, far more often than the seconds of a shuffled day would.
bool ComeBackLikeIds(const ColumnSample& column, const Numbers& numbers) {
  constexpr double kSecondsOfADay = 86'400;
  const auto is_minutes_on = [&](const auto& entry) {
    return std::fmod(entry.first - numbers.values.begin()->first, 60) == 0;
  };
  if (std::ranges::all_of(numbers.values, is_minutes_on)) return false;  // Rounded times.
  std::vector<double> steps;
  for (double before = 0; const std::string& text : column.values) {
    const double number = ReadNumber(text, column.comma).value_or(before);
    if (number > 0 && number != before)
      steps.push_back(std::abs(number - std::exchange(before, number)));
  }
  if (steps.empty()) return false;
  std::ranges::sort(steps);
  const auto tail = std::ssize(numbers.values) / 4;
  const double spread = std::next(numbers.values.rbegin(), tail)->first -
                        std::next(numbers.values.begin(), tail)->first;
  if (20 * steps[steps.size() * 3 / 4] < spread) return false;  // They are nearly in order.
  const auto rows = static_cast<double>(steps.size());
  const double by_chance = rows * rows / 2 / kSecondsOfADay;
  const double returns = rows - static_cast<double>(numbers.values.size());
  return returns > std::min(2 * by_chance, rows / 2) + 20;
}

// The weekday that unseen ones are read as. A first Monday is more like Friday than like Sunday, so
// this is the latest seen day of the same kind as the next unseen one, or else the `latest` day.
uint32_t StandInAfter(uint32_t latest, uint32_t unseen) {
  const auto is_unseen = [&](uint32_t day) { return (unseen >> day % 7 & 1) != 0; };
  const auto is_weekend = [](uint32_t day) { return day % 7 == 0 || day % 7 == 6; };
  if (unseen == 0) return latest;
  uint32_t next = latest + 1;
  while (!is_unseen(next)) ++next;
  for (uint32_t day = latest + 7; day > latest; --day) {
    if (!is_unseen(day) && is_weekend(day) == is_weekend(next)) return day % 7;
  }
  return latest;
}

}  // namespace

bool Varies(std::span<const std::string> values) {
  const auto first = std::ranges::find_if_not(values, IsMissingNumber);
  return std::any_of(first, values.end(), [&](const std::string& text) {
    return text != *first && !IsMissingNumber(text);
  });
}

bool IsNearlyUnused(std::span<const std::string> values) {
  const size_t few = std::min(values.size() / 20, 4 * kFewIntegers);
  std::map<std::string_view, size_t> rows;
  size_t present = 0;
  size_t most = 0;
  for (const std::string& text : values) {
    if (IsMissingNumber(text)) continue;
    most = std::max(most, ++rows[text]);
    if (++present > most + few) return false;
  }
  return true;
}

bool AreSpeltWholeNumbers(std::span<const std::string> values) {
  const auto fits = [](const std::string& text) {
    const double number = ParseNumber(text, kMaxBucketedNumber).value_or(NAN);
    return number == std::trunc(number) || IsMissingNumber(text);
  };
  const auto is_spelt = [](const std::string& text) {
    return text.find_first_not_of("-0123456789") != std::string::npos && !IsMissingNumber(text);
  };
  return std::ranges::all_of(values, fits) && std::ranges::any_of(values, is_spelt);
}

bool AreDurations(std::span<const std::string> values) {
  return NearlyAllFit(values,
                      [](const std::string& text) { return ParseDuration(text).has_value(); });
}

pb::ColumnEncoding::Comma FindComma(std::span<const std::string> values,
                                    pb::ColumnEncoding::Comma before) {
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
  thousands |= before == pb::ColumnEncoding::UNCLEAR && has_commas && !decimal &&
               has_small_integers && !has_others;
  if (thousands == decimal) return before;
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
      encoding.add_words(DigestOfWord(word));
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
  if (month_first && column.digits == ColumnEncoding::MONTH_FIRST) return month_first;
  if (day_first && column.digits == ColumnEncoding::DAY_FIRST) return day_first;
  return form ? form : TryTimeForm(column, ColumnEncoding::SERIAL);
}

void NoteWeekdays(const ColumnSample& column, bool has_day_levels, pb::ColumnEncoding& encoding) {
  constexpr uint32_t kWeek = 0x7f;
  std::array<double, 7> rows{};
  double all = 0;
  for (const std::string& text : column.values) {
    const std::optional<CalendarTime> moment = ParseTimestamp(text, encoding.digits());
    if (!moment || !moment->weekday || !(encoding.declared() || IsPlausible(*moment))) continue;
    ++rows[*moment->weekday];
    ++all;
  }
  uint32_t unseen = encoding.one_day() ? kWeek : encoding.unseen_weekdays();
  for (size_t day = 0; day < rows.size(); ++day) {
    const bool is_one_night = rows[day] + rows[(day + 1) % rows.size()] >= kNearlyAll * all;
    if (all == 0 || (is_one_night && !has_day_levels)) return;
    if (rows[day] >= all / 50) unseen &= ~(1U << day);
  }
  // A sample can miss a quiet weekend, whose rows the level table still counts.
  constexpr int kWorkingDays = 5;
  const auto seen = std::ranges::count_if(rows, [&](double own) { return own >= all / 50; });
  if (has_day_levels && seen >= kWorkingDays) unseen = 0;
  encoding.set_one_day(false);
  encoding.set_unseen_weekdays(unseen);
  for (uint32_t day = 0; day < rows.size(); ++day) {
    if (rows[day] >= all / 50 && rows[(day + 1) % rows.size()] < all / 50) {
      encoding.set_last_weekday(has_day_levels ? StandInAfter(day, unseen) : day);
    }
  }
}

ColumnKind InferKind(const ColumnSample& column) {
  if (IsFlag(column.values)) return ColumnKind::kFlag;
  if (AreLists(column.values)) return ColumnKind::kList;
  if (AreDurations(column.values) && !AreTimesOfDay(column.values)) return ColumnKind::kDuration;
  const std::optional<TimeForm> time = FindTimeForm(column);
  const Numbers numbers = ReadNumbers(column);
  if (time && (time->written || AreRecentTimes(column, numbers, *time))) {
    const bool may_be_ids =
        !time->written &&
        (time->digits == pb::ColumnEncoding::EPOCH ||
         (time->digits == pb::ColumnEncoding::YYYYMMDD && NameManyDays(column.values)));
    return may_be_ids && ComeBackLikeIds(column, numbers) ? ColumnKind::kTimestampAndCategory
                                                          : ColumnKind::kTimestamp;
  }
  const bool has_placeholders =
      numbers.words.size() <= kMostPlaceholders && numbers.values.size() > kFewIntegers;
  const bool has_text = numbers.rows < kNearlyAll * (numbers.rows + numbers.others);
  if (has_text && !has_placeholders) return ColumnKind::kCategory;
  return numbers.fractional ? ColumnKind::kNumber : KindOfIntegers(column, numbers);
}

std::vector<double> ChooseCuts(const ColumnSample& column, pb::ColumnEncoding::Type type) {
  const Numbers numbers = ReadNumbers(column, type == pb::ColumnEncoding::DURATION);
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
