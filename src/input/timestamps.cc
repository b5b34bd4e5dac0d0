#include "input/timestamps.h"

#include <absl/strings/ascii.h>

#include <array>
#include <charconv>
#include <chrono>

#include "input/values.h"

namespace nightjar {
namespace {

namespace chrono = std::chrono;

// Takes from 1 to `most` digits. -1 if there are none.
int TakeNumber(std::string_view& text, size_t most) {
  int number = 0;
  size_t size = 0;
  for (; size < std::min(most, text.size()) && absl::ascii_isdigit(text[size]); ++size) {
    number = 10 * number + (text[size] - '0');
  }
  text.remove_prefix(size);
  return size == 0 ? -1 : number;
}

bool Take(std::string_view& text, char wanted) { return TakePrefix(text, {&wanted, 1}); }

Moment MomentOf(chrono::sys_seconds time) {
  const auto day = chrono::floor<chrono::days>(time);
  return {int{chrono::year_month_day(day).year()},
          static_cast<int>(chrono::weekday(day).c_encoding()),
          static_cast<int>(chrono::floor<chrono::hours>(time - day).count())};
}

std::optional<Moment> MomentOf(int year, int month, int day, std::optional<int> hour,
                               int minutes = 0) {
  const auto date = chrono::year(year) / month / day;
  if (!date.ok() || (hour && (*hour < 0 || *hour > 23))) return std::nullopt;
  Moment moment =
      MomentOf(chrono::sys_days(date) + chrono::hours(hour.value_or(0)) + chrono::minutes(minutes));
  if (!hour) moment.hour.reset();
  return moment;
}

// Minutes ahead of UTC.
std::optional<int> ParseZone(std::string_view text) {
  Take(text, ' ');
  if (text.empty() || text == "Z" || text == "UTC" || text == "GMT") return 0;
  const bool behind = Take(text, '-');
  if (!behind && !Take(text, '+')) return std::nullopt;
  const int hours = TakeNumber(text, 2);
  Take(text, ':');
  const int minutes = 60 * hours + std::max(TakeNumber(text, 2), 0);
  if (hours < 0 || !text.empty()) return std::nullopt;
  return behind ? -minutes : minutes;
}

std::optional<Moment> ParseTimeOn(int year, int month, int day, std::string_view text) {
  int hour = TakeNumber(text, 2);
  const int minute = Take(text, ':') ? TakeNumber(text, 2) : 0;
  if (Take(text, ':')) TakeNumber(text, 2);
  if (Take(text, '.') || Take(text, ',')) TakeNumber(text, 9);
  const bool afternoon = TakePrefix(text, " PM");
  if (afternoon || TakePrefix(text, " AM")) {
    if (hour < 1 || hour > 12) return std::nullopt;
    hour = hour % 12 + (afternoon ? 12 : 0);
  }
  const std::optional<int> zone = ParseZone(text);
  if (minute < 0 || minute > 59 || !zone) return std::nullopt;
  return MomentOf(year, month, day, hour, minute - *zone);
}

std::optional<Moment> ParseWritten(std::string_view text) {
  const char mark = text[4];
  const int year = TakeNumber(text, 4);
  const int month = Take(text, mark) ? TakeNumber(text, 2) : -1;
  const int day = Take(text, mark) ? TakeNumber(text, 2) : -1;
  if (year < 1000) return std::nullopt;
  if (text.empty()) return MomentOf(year, month, day, std::nullopt);
  if (!Take(text, 'T') && !Take(text, ' ') && !Take(text, '-')) return std::nullopt;
  return ParseTimeOn(year, month, day, text);
}

// 31/Jan/2024:18:30:00 as web servers write it, 1/31/2024 6:30 PM, 31.01.2024 18:30, or 18:30.
// One night's log cannot tell a month in digits from a day, so those give only the hour.
std::optional<Moment> ParseYearLast(std::string_view text) {
  constexpr std::string_view kMonths = "JanFebMarAprMayJunJulAugSepOctNovDec";
  std::optional<int> year;
  if (text.find(':') > 2) {
    const int day = TakeNumber(text, 2);
    const char mark = text.empty() ? '\0' : text[0];
    if (day < 1 || (!Take(text, '/') && !Take(text, '.') && !Take(text, '-'))) return std::nullopt;
    const size_t name = text.size() > 3 ? kMonths.find(text.substr(0, 3)) : std::string_view::npos;
    const bool named = name < kMonths.size() && name % 3 == 0;
    if (named) text.remove_prefix(3);
    if ((!named && TakeNumber(text, 2) < 1) || !Take(text, mark)) return std::nullopt;
    year = TakeNumber(text, 4);
    if (*year < 1000 || (!Take(text, ' ') && !Take(text, ':'))) return std::nullopt;
    if (named) return ParseTimeOn(*year, static_cast<int>(name / 3 + 1), day, text);
  }
  const std::optional<Moment> time = ParseTimeOn(2000, 1, 1, text);
  return time ? std::optional(Moment{.year = year, .hour = time->hour}) : std::nullopt;
}

std::optional<Moment> ParseEpoch(std::string_view text) {
  constexpr double kMostSeconds = 1e11;  // As milliseconds, this is in 1973.
  std::optional<double> time = ParseNumber(text, 1e19);
  if (!time || *time < 0) return std::nullopt;
  while (*time >= kMostSeconds) *time /= 1000;
  return MomentOf(chrono::sys_seconds(chrono::seconds(static_cast<int64_t>(*time))));
}

std::optional<Moment> ParseCompact(std::string_view text, bool has_century) {
  std::array<char, 24> buffer{};
  text = AsWholeNumber(text, buffer);
  const bool fits = has_century ? text.size() == 17 || (text.size() <= 14 && text.size() % 2 == 0)
                                : text.size() == 8;
  if (!fits || text.size() < 8 || !std::ranges::all_of(text, absl::ascii_isdigit)) {
    return std::nullopt;
  }
  const int year = has_century ? TakeNumber(text, 4) : 2000 + TakeNumber(text, 2);
  const int month = TakeNumber(text, 2);
  const int day = TakeNumber(text, 2);
  return MomentOf(year, month, day,
                  text.empty() ? std::nullopt : std::optional(TakeNumber(text, 2)));
}

}  // namespace

std::optional<Moment> ParseTimestamp(std::string_view text, pb::ColumnEncoding::Digits digits) {
  if (text.size() >= 8 && text.find_first_of("-/") == 4) return ParseWritten(text);
  if (text.find(':') != std::string_view::npos) return ParseYearLast(text);
  if (digits == pb::ColumnEncoding::EPOCH) return ParseEpoch(text);
  return ParseCompact(text, digits == pb::ColumnEncoding::YYYYMMDD);
}

}  // namespace nightjar
