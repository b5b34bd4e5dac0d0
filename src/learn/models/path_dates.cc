#include "learn/models/path_dates.h"

#include <absl/strings/str_replace.h>
#include <absl/time/civil_time.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <optional>
#include <regex>
#include <set>

#include "data/input/encode/column_names.h"

namespace nightjar {
namespace {

uint32_t DayNumber(absl::CivilDay day) {
  return static_cast<uint32_t>(day.year() * 10'000 + int64_t{day.month()} * 100 + day.day());
}

absl::CivilDay DayOfNumber(uint32_t day) {
  const auto number = static_cast<int>(day);
  return absl::CivilDay(number / 10'000, number / 100 % 100, number % 100);
}

uint32_t NumberOfToday() { return DayNumber(absl::ToCivilDay(absl::Now(), absl::UTCTimeZone())); }

// Time zones and wrong clocks do not explain a date that is so far ahead.
bool IsFarAhead(uint32_t day, uint32_t of) {
  constexpr int kWeek = 7;
  return day > DayNumber(DayOfNumber(of) + kWeek);
}

// A run's number may read as a date too, so one in the future counts only if the path has no other.
std::optional<uint32_t> DayInPath(const BlobInfo& file, uint32_t today) {
  const std::regex date(R"(\D(20\d\d)(?:[-/_]|/month=)?(0[1-9]|1[0-2])(?:[-/_]|/day=)?([0-3]\d))");
  const std::string url = PathAsNamed(file.url);
  std::optional<uint32_t> chosen;
  for (std::sregex_iterator found(url.begin(), url.end(), date), end; found != end; ++found) {
    const uint32_t day = std::stoi(found->format("$1$2$3"));
    if (!chosen || !IsFarAhead(day, today) || IsFarAhead(*chosen, today)) chosen = day;
  }
  return chosen;
}

// A misread date would hold the level, so this is 0 unless the path plainly names one real day.
// After a day beyond tomorrow, every other job would be a backfill.
uint32_t SureDayInPath(const BlobInfo& file) {
  const std::regex date(R"(\D(20\d\d)([-/_]?)(\d\d)\2(\d\d)(?!\d))");
  const std::string url =
      absl::StrReplaceAll(PathAsNamed(file.url), {{"/month=", "/"}, {"/day=", "/"}});
  std::set<uint32_t> days;
  for (std::sregex_iterator found(url.begin(), url.end(), date), end; found != end; ++found) {
    days.insert(std::stoi(found->format("$1$3$4")));
  }
  if (days.size() != 1) return 0;
  const uint32_t day = *days.begin();
  const bool is_real = DayNumber(DayOfNumber(day)) == day;
  return is_real && day <= DayNumber(DayOfNumber(NumberOfToday()) + 1) ? day : 0;
}

}  // namespace

// Hourly jobs must not age the weights by the hour, whereas a backfill has many days in one.
// Late hours, or folders of two time zones, go back and forth between dates, so the latest is kept.
// But one that lies far in the future was a mistake, and would stop expiry until then.
uint32_t LatestDay(const ModelRequest& request) {
  const uint32_t today = NumberOfToday();
  const std::vector<BlobInfo>& files = request.input.files;
  const uint32_t day = files.empty() ? today : DayInPath(files.back(), today).value_or(today);
  const uint32_t before =
      request.previous == nullptr
          ? 0
          : std::ranges::max_element(request.previous->matrices(), {}, &pb::MatrixSpec::day)->day();
  return IsFarAhead(before, std::max(day, today)) ? day : std::max(day, before);
}

void PlanBackfillByPath(const ModelRequest& request, pb::JobSpec& job) {
  const pb::Series& earlier =
      request.previous != nullptr ? request.previous->series() : pb::Series::default_instance();
  const std::vector<BlobInfo>& files = request.input.files;
  const uint32_t day =
      files.empty() ? 0 : std::max(SureDayInPath(files.front()), SureDayInPath(files.back()));
  const uint32_t before = earlier.path_day();
  const uint32_t latest = std::max(earlier.latest_path_day(), before);
  // An export of old logs bears a later date than the nights that follow it. So a date counts
  // beyond the next job only if the series has gone on to it, by a few days.
  const bool goes_on = latest > 0 && day > latest && !IsFarAhead(day, latest);
  job.mutable_series()->set_path_day(day);
  job.mutable_series()->set_latest_path_day(goes_on ? day : earlier.latest_path_day());

  const bool rows_have_dates = std::ranges::any_of(
      job.day_columns(), [](const pb::ColumnShares& column) { return column.last_date() > 0; });
  // A date that stands still may be part of a folder's name, and must not hold the level for good.
  if (day == 0 || day == before || day >= latest || rows_have_dates) return;
  const auto days = static_cast<uint32_t>(DayOfNumber(latest) - DayOfNumber(day));
  job.set_later_stretches(std::max(job.later_stretches(), days));
}

}  // namespace nightjar
