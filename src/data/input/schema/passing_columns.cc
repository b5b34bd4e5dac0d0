#include "data/input/schema/passing_columns.h"

#include <absl/strings/ascii.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <map>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

using Values = std::span<const std::string>;

constexpr size_t kRowsToJudge = 200;
constexpr size_t kMostLearntDates = 64;

// The others may be late arrivals, or the first rows of files.
bool IsNearlyAll(size_t part, size_t whole) { return 100 * part >= 98 * whole; }

// Whether nearly every value is above the one that came `lag` rows before it.
template <typename T>
bool Rises(const std::vector<T>& values, size_t lag) {
  size_t rises = 0;
  for (size_t row = lag; row < values.size(); ++row) rises += values[row] > values[row - lag];
  return IsNearlyAll(rises, values.size() - lag);
}

// The date in a text such as logs-2024-01-31.gz or 20240131_07. Empty if it has none.
std::string_view DateIn(std::string_view text) {
  for (size_t at = 0; (at = text.find("20", at)) != std::string_view::npos; ++at) {
    if (at > 0 && absl::ascii_isdigit(text[at - 1])) continue;
    for (const size_t size : {8, 10}) {
      const std::string_view date = text.substr(at, size);
      if (ParseTimestamp(date, pb::ColumnEncoding::YYYYMMDD)) return date;
    }
  }
  return {};
}

absl::CivilDay DayIn(std::string_view text) {
  int64_t digits = 0;
  for (const char c : DateIn(text)) {
    if (absl::ascii_isdigit(c)) digits = 10 * digits + (c - '0');
  }
  return absl::CivilDay(digits / 10000, digits / 100 % 100, digits % 100);
}

// One value, or the two sides of a midnight. Rows may bring those in any order.
bool NamesOneNight(Values values) {
  const std::set<std::string_view> distinct(values.begin(), values.end());
  return distinct.size() <= 2 &&
         std::abs(DayIn(*distinct.begin()) - DayIn(*distinct.rbegin())) <= 1;
}

using DateRows = std::map<std::string_view, size_t>;

DateRows CountDates(Values values) {
  DateRows rows;
  for (const std::string& value : values) ++rows[DateIn(value)];
  rows.erase("");
  return rows;
}

std::vector<std::string> CommonDates(Values values) {
  std::vector<std::string> dates;
  for (const auto& [date, count] : CountDates(values)) {
    if (!IsNearlyAll(values.size() - count, values.size())) dates.emplace_back(date);
  }
  return dates;
}

// A column that was learnt, and has no new date, does not follow the calendar.
bool KeepsItsDates(Values values, const pb::ColumnEncoding& encoding) {
  return std::ranges::all_of(CommonDates(values), [&](const std::string& date) {
    return std::ranges::count(encoding.learnt_dates(), date) > 0;
  });
}

// Whether the values hold the night's date, or two dates if it spans midnight. They must also come
// in runs, as batches do: campaigns and stories have dates too, and come back.
bool HoldsTheDate(Values values) {
  size_t runs = 1;
  for (size_t row = 1; row < values.size(); ++row) runs += values[row] != values[row - 1] ? 1 : 0;
  if (10 * runs > values.size() && !NamesOneNight(values)) return false;
  std::vector<size_t> counts{0, 0};
  for (const auto& [date, count] : CountDates(values)) counts.push_back(count);
  std::ranges::sort(counts, std::greater());
  return IsNearlyAll(counts[0] + counts[1], values.size());
}

// Whether most steps from one number to the next are the same.
bool CountsEvenly(const std::vector<double>& numbers) {
  std::vector<double> steps;
  for (size_t row = 1; row < numbers.size(); ++row)
    steps.push_back(numbers[row] - numbers[row - 1]);
  std::ranges::sort(steps);
  const double step = steps[steps.size() / 4];
  return step > 0 && steps[steps.size() * 3 / 4] <= step * 1.001;
}

// Input that is sorted by a price rises too, so it takes a second sign that the values will not
// come back: even steps, the order of time, or last night's values, which are all lower.
bool IsCounter(const ColumnSample& column, const pb::ColumnEncoding& encoding, bool in_time_order) {
  std::vector<double> numbers;
  for (const std::string& text : column.values) {
    if (const auto number = ReadNumber(text, column.comma)) numbers.push_back(*number);
  }
  if (2 * numbers.size() < column.values.size() || !Rises(numbers, 1)) return false;
  if (!IsNearlyAll(std::set(numbers.begin(), numbers.end()).size(), numbers.size())) return false;
  const bool above_last_night =
      !encoding.cuts().empty() && std::ranges::min(numbers) > *encoding.cuts().rbegin();
  return encoding.passing() || in_time_order || above_last_night || CountsEvenly(numbers);
}

bool HoldsRisingTimes(Values values) {
  // Times that are written alike sort by their length, and then as text.
  std::vector<std::pair<size_t, std::string_view>> times;
  for (const std::string& text : values) times.emplace_back(text.size(), text);
  if (!Rises(times, times.size() / 4)) return false;
  const std::optional<TimeForm> form = FindTimeForm({.values = values});
  return form && form->has_hours;
}

}  // namespace

bool IsInTimeOrder(const TextSample& sample) {
  return sample.labels.size() >= kRowsToJudge &&
         std::ranges::any_of(sample.columns, HoldsRisingTimes);
}

bool PassesWithTime(const ColumnSample& column, const pb::ColumnEncoding& encoding,
                    bool in_time_order) {
  if (column.values.size() < kRowsToJudge) return encoding.passing();
  const bool is_number = encoding.type() == pb::ColumnEncoding::NUMBER;
  if (encoding.declared() || (!is_number && encoding.type() != pb::ColumnEncoding::CATEGORY)) {
    return false;
  }
  return (HoldsTheDate(column.values) && !KeepsItsDates(column.values, encoding)) ||
         HoldsRisingTimes(column.values) || IsCounter(column, encoding, in_time_order);
}

void NoteLearntDates(const ColumnSample& column, bool passing, pb::ColumnEncoding& encoding) {
  if (column.values.size() < kRowsToJudge || encoding.type() != pb::ColumnEncoding::CATEGORY)
    return;
  if (passing) return encoding.clear_learnt_dates();
  // A date that is rare tonight may be common again. Those that were common longest ago go first.
  std::vector<std::string> dates = CommonDates(column.values);
  for (const std::string& date : encoding.learnt_dates()) {
    if (dates.size() < kMostLearntDates && std::ranges::count(dates, date) == 0)
      dates.push_back(date);
  }
  encoding.mutable_learnt_dates()->Assign(dates.begin(), dates.end());
}

}  // namespace nightjar
