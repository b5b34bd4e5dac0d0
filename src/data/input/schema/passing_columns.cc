#include "data/input/schema/passing_columns.h"

#include <algorithm>
#include <set>

#include "data/input/encode/column_encoder.h"

namespace nightjar {
namespace {

using Values = std::span<const std::string>;

// The others may be late arrivals, or the first rows of files.
bool IsNearlyAll(size_t part, size_t whole) { return 100 * part >= 98 * whole; }

// Whether nearly every value is above the one that came `lag` rows before it.
template <typename T>
bool Rises(const std::vector<T>& values, size_t lag) {
  size_t rises = 0;
  for (size_t row = lag; row < values.size(); ++row) rises += values[row] > values[row - lag];
  return IsNearlyAll(rises, values.size() - lag);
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
  return HoldsRisingTimes(column.values) || IsCounter(column, encoding, in_time_order);
}

}  // namespace nightjar
