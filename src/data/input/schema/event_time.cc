#include "data/input/schema/event_time.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "data/input/encode/column_names.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

// What a sample shows of a column of times or dates.
struct SampledDates {
  // A time of day is more likely the row's own than a date is, such as a campaign's last day. An
  // article's time, or the first of the month, lies before the row's own.
  auto rank() const { return std::tuple(has_hours, mean_hour); }

  bool has_hours = false;
  double mean_hour = 0;  // Since 1970.
  // Users' last visits and campaigns' starts change from row to row. A log's own dates do not.
  bool come_in_runs = false;
};

SampledDates SampleDates(const Names& values, pb::ColumnEncoding::Digits digits) {
  SampledDates dates;
  double count = 0;
  double changes = 0;
  int last = 0;
  for (const std::string& text : values) {
    const std::optional<CalendarTime> moment = ParseTimestamp(text, digits);
    if (!moment || !moment->weekday || !IsPlausible(*moment)) continue;
    dates.has_hours |= moment->hour > 0;
    dates.mean_hour += (24.0 * moment->date + moment->hour.value_or(0) - dates.mean_hour) / ++count;
    if (std::exchange(last, moment->date) != moment->date && count > 1) ++changes;
  }
  dates.come_in_runs = 4 * changes < count && 2 * count > static_cast<double>(values.size());
  return dates;
}

// The place of the first feature that reads the same column of the input.
size_t FirstOfSource(const pb::InputSpec& spec, int column) {
  return std::ranges::find(spec.encodings(), spec.encodings(column).source(),
                           &pb::ColumnEncoding::source) -
         spec.encodings().begin();
}

absl::Status CheckEventTime(std::optional<uint32_t> column, const pb::InputSpec& spec) {
  const std::string name = Excerpt(spec.event_time());
  if (!column) {
    return absl::InvalidArgumentError(absl::StrCat(
        "--event-time names ", name, ", which is not among the columns that are read"));
  }
  const pb::ColumnEncoding& encoding = spec.encodings(static_cast<int>(*column));
  if (encoding.type() == pb::ColumnEncoding::HOUR ||
      encoding.type() == pb::ColumnEncoding::WEEKDAY) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrCat(
      "--event-time names ", name, ", whose values are not read as times. If they are times, add ",
      "--timestamp ", spec.event_time()));
}

}  // namespace

std::vector<int> DaysWithManyRows(const Rows& sample) {
  std::map<int, size_t> counts;
  size_t most = 0;
  for (const uint32_t day : sample.days) {
    if (day > 0) most = std::max(most, ++counts[static_cast<int>(day)]);
  }
  std::vector<int> days;
  for (const auto& [day, count] : counts) {
    if (10 * count >= most) days.push_back(day);
  }
  return days;
}

absl::Status ChooseEventTime(const TextSample& sample, std::span<const BlobInfo> files,
                             const pb::InputSpec* previous, pb::InputSpec& spec) {
  const NameIndex names({spec.columns().begin(), spec.columns().end()});
  if (!spec.event_time().empty()) {
    NJ_RETURN_IF_ERROR(CheckEventTime(names.Find(spec.event_time()), spec));
  } else if (previous != nullptr) {
    spec.set_event_time(previous->event_time());
  }
  const bool is_told = !spec.event_time().empty() || spec.day() > 0;
  std::optional<SampledDates> best;
  for (int column = 0; column < spec.encodings_size(); ++column) {
    const pb::ColumnEncoding& encoding = spec.encodings(column);
    if (encoding.type() != pb::ColumnEncoding::WEEKDAY || encoding.passing()) continue;
    const size_t first = FirstOfSource(spec, column);
    const SampledDates dates = SampleDates(sample.columns[first], encoding.digits());
    const bool is_best = dates.come_in_runs && (!best || dates.rank() > best->rank());
    if (is_told ? names.Find(spec.event_time()) != first : !is_best) continue;
    best = dates;
    spec.set_day_column(spec.columns(column));
  }
  const auto is_dated = [](const BlobInfo& file) { return DayOfPath(file.url).has_value(); };
  spec.set_days_in_paths(!best && spec.day() == 0 && std::ranges::all_of(files, is_dated));
  return absl::OkStatus();
}

}  // namespace nightjar
