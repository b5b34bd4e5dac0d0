#include "data/input/schema/time_folders.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "data/input/encode/column_names.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

constexpr int kHoursInDay = 24;
constexpr int kDaysInWeek = 7;
// The other rows may have come late, or have no time.
constexpr double kShareOfAgreement = 0.75;

// What one column says of each sampled row's time.
struct RowTimes {
  std::string source;
  bool is_folder = false;
  bool is_number = false;                 // A whole number from 0 to 23, as opposed to a timestamp.
  std::vector<std::optional<int>> hours;  // Empty if the column gives no hour.
  std::vector<std::optional<int>> dates;  // In hours since 1970. Empty if it gives no weekday.
};

std::optional<int> NumberedHour(const std::string& text) {
  const double number = ParseNumber(text, kHoursInDay - 1).value_or(-1);
  if (number < 0 || number != static_cast<int>(number)) return std::nullopt;
  return static_cast<int>(number);
}

void AddTimes(const Names& values, const pb::ColumnEncoding& encoding, RowTimes& times) {
  const bool gives_hour = encoding.type() == pb::ColumnEncoding::HOUR;
  if (gives_hour || encoding.type() == pb::ColumnEncoding::WEEKDAY) {
    for (const std::string& text : values) {
      const auto time = ParseTimestamp(text, encoding.digits());
      auto& part = (gives_hour ? times.hours : times.dates).emplace_back();
      if (time && gives_hour) part = time->hour;
      if (time && !gives_hour && time->weekday) {
        part = kHoursInDay * time->date + time->hour.value_or(0);
      }
    }
  } else if (times.hours.empty() && times.dates.empty() && !encoding.passing() &&
             std::ranges::all_of(values, [](const std::string& text) {
               return NumberedHour(text) || IsMissingNumber(text);
             })) {
    times.is_number = true;
    std::ranges::transform(values, std::back_inserter(times.hours), NumberedHour);
  }
}

// One for each of the sample's columns.
std::vector<RowTimes> TimesOfColumns(const TextSample& sample, const pb::InputSpec& spec) {
  std::vector<RowTimes> columns(sample.columns.size());
  std::map<std::string, size_t> first_of_source;
  for (size_t column = 0; const pb::ColumnEncoding& encoding : spec.encodings()) {
    if (encoding.type() == pb::ColumnEncoding::CROSS) break;
    const size_t first = first_of_source.try_emplace(encoding.source(), column++).first->second;
    columns[first].source = encoding.source();
    columns[first].is_folder = encoding.dropout();
    AddTimes(sample.columns[first], encoding, columns[first]);
  }
  return columns;
}

using OptionalHours = std::span<const std::optional<int>>;

std::map<int, double> RowsOfEachValue(OptionalHours values) {
  std::map<int, double> rows;
  for (const std::optional<int>& value : values) {
    if (value) ++rows[*value];
  }
  return rows;
}

// Whether the field's time less the folder's mostly lies within `window` hours. Where it lies does
// not matter, since the two may be in different zones. Each value of the folder has an equal vote,
// so that one large folder cannot agree with a constant field.
bool KeepsStep(OptionalHours field, OptionalHours folder, int window, bool is_cyclic) {
  if (field.empty()) return false;
  const std::map<int, double> rows = RowsOfEachValue(folder);
  std::map<int, double> votes;  // By difference.
  for (size_t row = 0; row < folder.size(); ++row) {
    if (!field[row] || !folder[row]) continue;
    const int difference = *field[row] - *folder[row];
    votes[is_cyclic ? (difference + kHoursInDay) % kHoursInDay : difference] +=
        1 / rows.at(*folder[row]);
  }
  if (is_cyclic) votes[kHoursInDay] = votes[0];
  return std::ranges::any_of(votes, [&](const auto& start) {
    double sum = 0;
    const auto end = votes.lower_bound(start.first + window);
    for (auto vote = votes.find(start.first); vote != end; ++vote) sum += vote->second;
    return sum > kShareOfAgreement * static_cast<double>(rows.size());
  });
}

// Whether the field's time tells something of the folder's, in a cycle of `units` that each last
// `hours`. It compares their differences with those that unrelated times would have.
bool FollowsInPart(OptionalHours field, OptionalHours folder, int hours, int units) {
  constexpr double kLeastShareOfRows = 0.1;
  const auto in_cycle = [&](int unit) { return (unit % units + units) % units; };
  std::vector<double> of_field(units);
  std::vector<double> of_folder(units);
  std::vector<double> excess(units);  // Rows by difference, less those that chance gives.
  double rows = 0;
  for (size_t row = 0; row < std::min(field.size(), folder.size()); ++row) {
    if (!field[row] || !folder[row]) continue;
    ++rows;
    ++of_field[in_cycle(*field[row] / hours)];
    ++of_folder[in_cycle(*folder[row] / hours)];
    ++excess[in_cycle(*field[row] / hours - *folder[row] / hours)];
  }
  if (rows == 0) return false;
  for (int a = 0; a < units; ++a) {
    for (int b = 0; b < units; ++b) excess[in_cycle(a - b)] -= of_field[a] * of_folder[b] / rows;
  }
  double related = 0;
  for (const double count : excess) related += std::max(count, 0.0);
  // Chance alone gives about 0.4 times that root.
  return related > kLeastShareOfRows * static_cast<double>(folder.size()) + std::sqrt(units * rows);
}

enum class Repeated : uint8_t { kNo, kInPart, kWholly };

Repeated RepeatedBy(const RowTimes& folder, const RowTimes& field) {
  if (field.is_folder || (folder.hours.empty() && folder.dates.empty())) return Repeated::kNo;
  // Over one or two hours, a constant or a flag could keep step by chance.
  if (field.is_number && RowsOfEachValue(folder.hours).size() < 3) return Repeated::kNo;
  const int window = field.is_number ? 1 : 2;  // A zone may be half an hour off.
  if ((folder.hours.empty() || KeepsStep(field.hours, folder.hours, window, true)) &&
      (folder.dates.empty() || KeepsStep(field.dates, folder.dates, kHoursInDay, false))) {
    return Repeated::kWholly;
  }
  const bool follows = FollowsInPart(field.hours, folder.hours, 1, kHoursInDay) ||
                       FollowsInPart(field.dates, folder.dates, kHoursInDay, kDaysInWeek);
  return follows ? Repeated::kInPart : Repeated::kNo;
}

// The columns that the user has chosen, typed, shared or crossed.
std::set<std::string> SourcesThatUserNamed(const pb::InputSpec& spec) {
  std::set<std::string> crossed;
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    crossed.insert(encoding.crossed().begin(), encoding.crossed().end());
  }
  std::set<std::string> sources;
  for (int column = 0; const pb::ColumnEncoding& encoding : spec.encodings()) {
    if (crossed.contains(spec.columns(column++)) || encoding.declared() ||
        !spec.features().empty()) {
      sources.insert(encoding.source());
    }
  }
  return sources;
}

}  // namespace

absl::Status ChooseEncodingsOfFeatures(TextSample& sample, const SchemaHints& hints,
                                       pb::InputSpec& spec) {
  if (std::ranges::none_of(spec.encodings(), &pb::ColumnEncoding::dropout)) {
    return ChooseEncodings(sample, hints, spec);
  }
  pb::InputSpec trial = spec;  // Only the types show which fields are times.
  NJ_RETURN_IF_ERROR(ChooseEncodings(sample, hints, trial));
  const std::vector<RowTimes> columns = TimesOfColumns(sample, trial);
  const std::set<std::string> named = SourcesThatUserNamed(trial);
  bool has_changed = false;
  for (int column = static_cast<int>(columns.size()); column-- > 0;) {
    const RowTimes& folder = columns[column];
    if (!folder.is_folder) continue;
    Repeated repeated = Repeated::kNo;
    for (const RowTimes& field : columns) repeated = std::max(repeated, RepeatedBy(folder, field));
    if (repeated == Repeated::kNo) continue;
    has_changed = true;
    // One night of late rows must not make a series demand a folder that its callers never sent.
    const bool was_unused = hints.previous != nullptr &&
                            std::ranges::count(hints.previous->unused_columns(), folder.source) > 0;
    if (named.contains(folder.source) || (repeated == Repeated::kInPart && !was_unused)) {
      // Some training files may lie outside the folders.
      pb::ColumnEncoding& encoding = *spec.mutable_encodings(column);
      encoding.set_optional(std::ranges::count(sample.columns[column], "") > 0);
      encoding.set_needed_to_score(encoding.optional());
      continue;
    }
    spec.add_unused_columns(spec.columns(column));
    spec.mutable_columns()->DeleteSubrange(column, 1);
    spec.mutable_encodings()->DeleteSubrange(column, 1);
    sample.columns.erase(sample.columns.begin() + column);
  }
  if (has_changed) return ChooseEncodings(sample, hints, spec);
  spec = std::move(trial);
  return absl::OkStatus();
}

}  // namespace nightjar
