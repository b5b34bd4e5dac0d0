#include "input/passing_columns.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "input/column_encoder.h"
#include "input/timestamps.h"
#include "input/values.h"

namespace nightjar {
namespace {

using Values = std::span<const std::string>;

constexpr size_t kRowsToJudge = 200;
constexpr size_t kMostRuns = 31;  // A sample of 32 places sees many of a sort key's values once.
constexpr double kPassingShare = 0.99;  // The others may be late arrivals.

double Share(size_t part, size_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<size_t>(whole, 1));
}

// By falling number of rows.
std::vector<std::pair<size_t, std::string_view>> Ranking(Values values) {
  absl::flat_hash_map<std::string_view, size_t> counts;
  for (const std::string& value : values) ++counts[value];
  std::vector<std::pair<size_t, std::string_view>> ranking;
  ranking.reserve(counts.size());
  for (const auto& [value, rows] : counts) ranking.emplace_back(rows, value);
  std::ranges::sort(ranking, std::greater());
  return ranking;
}

// The values in order, if each fills one stretch of the input.
std::vector<std::string_view> FindRuns(Values values) {
  const size_t block = std::max<size_t>(values.size() / 256, 8);
  std::vector<std::string_view> runs;
  size_t strays = 0;
  for (size_t first = 0; first < values.size(); first += block) {
    const Values part = values.subspan(first, std::min(block, values.size() - first));
    const std::string_view commonest = Ranking(part)[0].second;
    const std::string_view before = runs.empty() ? commonest : runs.back();
    const std::string& next = values[std::min(first + block, values.size() - 1)];
    strays += std::ranges::count_if(part, [&](const std::string& value) {
      return value != commonest && value != before && (value != next || value != part.back());
    });
    if (!runs.empty() && commonest == before) continue;
    if (std::ranges::count(runs, commonest) > 0 || runs.size() == kMostRuns) return {};
    runs.push_back(commonest);
  }
  if (Share(strays, values.size()) > 1 - kPassingShare) runs.clear();
  return runs;
}

// Whether nearly every change over `lag` rows is a rise, and there are enough to tell.
template <typename T>
bool RisesOver(const std::vector<T>& values, size_t lag, double share) {
  size_t rises = 0;
  size_t falls = 0;
  for (size_t row = lag; row < values.size(); ++row) {
    rises += values[row] > values[row - lag] ? 1 : 0;
    falls += values[row] < values[row - lag] ? 1 : 0;
  }
  return 2 * rises > values.size() && Share(rises, rises + falls) >= share;
}

std::vector<double> NumbersOf(const ColumnSample& column) {
  std::vector<double> numbers;
  for (const std::string& text : column.values) {
    if (const auto number = ReadNumber(text, column.comma)) numbers.push_back(*number);
  }
  return numbers;
}

bool IsHourName(std::string_view name) {
  constexpr std::array<std::string_view, 6> kWords{"hour", "hr", "hh", "minute", "tod", "daypart"};
  return NameHasWord(name, kWords) || FoldName(name).ends_with("ofday");
}

bool IsCounterName(std::string_view name) {
  constexpr std::array<std::string_view, 14> kWords{
      "batch",  "run",    "seq",    "sequence",  "offset", "counter",  "cumulative",
      "serial", "uptime", "ingest", "partition", "etl",    "snapshot", "load"};
  return NameHasWord(name, kWords);
}

bool IsCalendarName(std::string_view name) {
  constexpr std::array<std::string_view, 4> kWords{"date", "dt", "ds", "yyyymmdd"};
  constexpr std::array<std::string_view, 9> kNames{
      "day", "week", "month", "year", "dom", "dayofmonth", "dayofyear", "weekofyear", "yearmonth"};
  return NameHasWord(name, kWords) || std::ranges::count(kNames, FoldName(name)) > 0;
}

// Such as logs-2024-01-31.gz or 20240131_07.
bool HoldsDate(std::string_view text) {
  for (size_t at = 0; (at = text.find("20", at)) != std::string_view::npos; ++at) {
    if (at > 0 && absl::ascii_isdigit(text[at - 1])) continue;
    const auto is_date = [&](size_t size) {
      return ParseTimestamp(text.substr(at, size), pb::ColumnEncoding::YYYYMMDD).has_value();
    };
    if (is_date(8) || is_date(10)) return true;
  }
  return false;
}

// The days of a week or the months of a year come round again.
bool IsWholeCycle(std::span<const std::string_view> runs) {
  const auto is_named = [](std::string_view text) {
    return std::ranges::none_of(text, absl::ascii_isdigit);
  };
  const auto is_small = [](std::string_view text) { return ParseNumber(text, 12).has_value(); };
  return (runs.size() > 2 && std::ranges::all_of(runs, is_named)) ||
         ((runs.size() == 7 || runs.size() == 12) && std::ranges::all_of(runs, is_small));
}

// Input may be sorted by a number that matters. A day's cycle seldom doubles the click rate.
bool TellsLabel(const ColumnSample& column) {
  const size_t quarter = column.labels.size() / 4;
  const auto clicks = [](std::span<const float> labels) {
    return std::reduce(labels.begin(), labels.end(), 10.0);
  };
  const auto [low, high] = std::pair(std::minmax<double>(
      {clicks(column.labels.first(quarter)), clicks(column.labels.last(quarter))}));
  return high > 2 * low;
}

bool IsCounter(const ColumnSample& column, bool was_passing, SampleOrder order) {
  const std::vector<double> numbers = NumbersOf(column);
  if (2 * numbers.size() < column.values.size() || std::ranges::max(numbers) <= 24) return false;
  // Over the whole input, or within each of its files.
  if (!RisesOver(numbers, numbers.size() / 16, 0.9) && !RisesOver(numbers, 1, kPassingShare)) {
    return false;
  }
  if (was_passing || order.by_time || IsCounterName(column.name)) return true;
  constexpr std::array<std::string_view, 8> kSortKeys{"price", "cost", "amount", "bid",
                                                      "score", "age",  "rank",   "distance"};
  return !NameHasWord(column.name, kSortKeys) && !TellsLabel(column);
}

// Whether tonight's values have taken the place of last night's. One may span midnight.
bool Replaces(const std::vector<uint64_t>& runs, const pb::ColumnEncoding& before) {
  const auto kept = std::ranges::count_if(
      runs, [&](uint64_t run) { return std::ranges::count(before.runs(), run) > 0; });
  const bool as_many =
      std::ssize(runs) <= 2 * before.runs_size() && before.runs_size() <= 2 * std::ssize(runs);
  return as_many && (kept == 0 || (kept == 1 && runs.size() > 1 && before.runs_size() > 1 &&
                                   runs[0] == *before.runs().rbegin()));
}

}  // namespace

SampleOrder OrderOf(const TextSample& sample, const Names& columns) {
  SampleOrder order{.heads_only = sample.heads_only};
  for (size_t column = 0; column < columns.size() && !order.by_time; ++column) {
    const Values values = sample.columns[column];
    if (values.size() < kRowsToJudge) break;
    const bool is_time = IsTimeName(columns[column]) && !IsIdName(columns[column]);
    if (!is_time && !(values[0].find(':') != std::string::npos && HoldsDate(values[0]))) continue;
    // Times that are written alike sort by their length, and then as text.
    std::vector<std::pair<size_t, std::string_view>> times;
    for (const std::string& text : values) times.emplace_back(text.size(), text);
    order.by_time = RisesOver(times, times.size() / 4, kPassingShare);
  }
  return order;
}

Passing JudgePassing(const ColumnSample& column, const pb::ColumnEncoding& encoding,
                     SampleOrder order) {
  if (column.values.size() < kRowsToJudge) {
    return {encoding.passing(), {encoding.runs().begin(), encoding.runs().end()}};
  }
  const bool is_number = encoding.type() == pb::ColumnEncoding::NUMBER;
  if (encoding.declared() || IsHourName(column.name)) return {};
  if (!is_number && encoding.type() != pb::ColumnEncoding::CATEGORY) return {};
  // Without such a sign, rising ids are taken for the key by which the input is sorted.
  const bool may_count = is_number || order.by_time || IsCounterName(column.name);
  if (may_count && IsCounter(column, encoding.passing(), order)) return {.is_passing = true};

  const std::vector<std::string_view> runs = FindRuns(column.values);
  const bool is_calendar = IsCalendarName(column.name);
  if (runs.empty()) {  // A night's dates need not be in order.
    if (!is_calendar) return {};
    const auto ranking = Ranking(column.values);
    const size_t rows = ranking[0].first + (ranking.size() > 1 ? ranking[1].first : 0);
    return {.is_passing =
                Share(rows, column.values.size()) >= 0.95 && ranking[0].second.size() > 1};
  }
  if (IsWholeCycle(runs) && !encoding.passing()) return {};
  Passing passing;
  for (const std::string_view run : runs) passing.runs.push_back(HashText(0, run));
  const bool comes_back = runs.size() > 2 && std::ranges::equal(passing.runs, encoding.runs());
  passing.is_passing = !comes_back && (is_calendar || IsCounterName(column.name) ||
                                       std::ranges::all_of(runs, HoldsDate) ||
                                       (order.by_time && runs.size() > 1) || encoding.passing() ||
                                       (!order.heads_only && Replaces(passing.runs, encoding)));
  return passing;
}

}  // namespace nightjar
