#include "data/input/encode/timestamps.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <array>
#include <charconv>
#include <chrono>
#include <cmath>
#include <set>

#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"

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

CalendarTime MomentOf(chrono::sys_seconds time) {
  const auto day = chrono::floor<chrono::days>(time);
  return {int{chrono::year_month_day(day).year()},
          static_cast<int>(chrono::weekday(day).c_encoding()),
          static_cast<int>(chrono::floor<chrono::hours>(time - day).count()),
          static_cast<int>(day.time_since_epoch().count())};
}

std::optional<CalendarTime> MomentOf(int year, int month, int day, std::optional<int> hour,
                                     int minutes = 0) {
  const auto date = chrono::year(year) / month / day;
  if (!date.ok() || (hour && (*hour < 0 || *hour > 23))) return std::nullopt;
  CalendarTime moment =
      MomentOf(chrono::sys_days(date) + chrono::hours(hour.value_or(0)) + chrono::minutes(minutes));
  if (!hour) moment.hour.reset();
  return moment;
}

// By the machine's database of zones. Loading takes a lock, so each thread keeps the latest.
std::optional<int> OffsetOfRegion(std::string_view name, absl::CivilMinute time) {
  thread_local std::string latest;
  thread_local absl::TimeZone zone;
  if (name != latest) {
    // The name becomes a path.
    if (!absl::ascii_isupper(name[0]) || name.find_first_of(".: ") != std::string_view::npos ||
        name.size() > 40) {
      return std::nullopt;
    }
    latest = absl::LoadTimeZone(std::string(name), &zone) ? name : "";
    if (latest.empty()) return std::nullopt;
  }
  return zone.At(absl::FromCivil(time, zone)).offset / 60;
}

std::optional<CalendarTime> ParseTimeOn(int year, int month, int day, std::string_view text) {
  int hour = TakeNumber(text, 2);
  const int minute = Take(text, ':') ? TakeNumber(text, 2) : 0;
  if (Take(text, ':')) TakeNumber(text, 2);
  if (Take(text, '.') || Take(text, ',')) TakeNumber(text, 9);
  const bool afternoon = TakePrefix(text, " PM");
  if (afternoon || TakePrefix(text, " AM")) {
    if (hour < 1 || hour > 12) return std::nullopt;
    hour = hour % 12 + (afternoon ? 12 : 0);
  }
  const std::optional<int> zone =
      ParseZone(text, absl::CivilMinute(year, month, day, hour, minute));
  if (minute < 0 || minute > 59 || !zone) return std::nullopt;
  return MomentOf(year, month, day, hour, minute - *zone);
}

std::optional<CalendarTime> ParseWritten(std::string_view text) {
  const char mark = text[4];
  const int year = TakeNumber(text, 4);
  const int month = Take(text, mark) ? TakeNumber(text, 2) : -1;
  const int day = Take(text, mark) ? TakeNumber(text, 2) : -1;
  if (year < 1000) return std::nullopt;
  if (text.empty()) return MomentOf(year, month, day, std::nullopt);
  if (!Take(text, 'T') && !Take(text, ' ') && !Take(text, '-')) return std::nullopt;
  return ParseTimeOn(year, month, day, text);
}

// 31/Jan/2024:18:30:00 as web servers write it, Wed, 31 Jan 2024, 31-Jan-24, 1/31/24 6:30 PM,
// 31.01.2024 18:30, or 18:30. Unless `digits` tells the month from the day, only the hour is known.
std::optional<CalendarTime> ParseYearLast(std::string_view text,
                                          pb::ColumnEncoding::Digits digits) {
  constexpr std::string_view kMonths = "janfebmaraprmayjunjulaugsepoctnovdec";
  if (text.size() > 5 && absl::ascii_isalpha(text[0]) && text[3] == ',') text.remove_prefix(5);
  std::optional<int> year;
  if (text.find(':') > 2) {
    int day = TakeNumber(text, 2);
    const char mark = text.empty() ? '\0' : text[0];
    if (day < 1 || std::string_view("/.- ").find(mark) == std::string_view::npos)
      return std::nullopt;
    text.remove_prefix(1);
    const size_t name = kMonths.find(absl::AsciiStrToLower(std::string(text.substr(0, 3))));
    const bool named = text.size() > 3 && name < kMonths.size() && name % 3 == 0;
    if (named) text.remove_prefix(3);
    int month = named ? static_cast<int>(name / 3 + 1) : TakeNumber(text, 2);
    if (month < 1 || (mark == ' ' && !named) || !Take(text, mark)) return std::nullopt;
    const size_t before = text.size();
    year = TakeNumber(text, 4);
    // 1.2.24 is more likely a version.
    if (before - text.size() == 2 && (named || mark == '/' || !text.empty())) *year += 2000;
    if (*year < 1000 || !(text.empty() || Take(text, ' ') || Take(text, ':'))) return std::nullopt;
    const bool month_first = !named && digits == pb::ColumnEncoding::MONTH_FIRST;
    if (month_first) std::swap(day, month);
    if (named || month_first || digits == pb::ColumnEncoding::DAY_FIRST) {
      return text.empty() ? MomentOf(*year, month, day, std::nullopt)
                          : ParseTimeOn(*year, month, day, text);
    }
  }
  const std::optional<CalendarTime> time = ParseTimeOn(2000, 1, 1, text);
  return time ? std::optional(CalendarTime{.year = year, .hour = time->hour}) : std::nullopt;
}

// Wed Jan 31 18:30:00 CET 2024, as Java's Date and the date command write it. The zone is optional.
std::optional<CalendarTime> ParseCalendarTime(std::string_view text,
                                              pb::ColumnEncoding::Digits digits) {
  const std::string_view day = WithoutSpaces(text.substr(8, 2));
  const std::string_view time = WithoutSpaces(text.substr(10, text.size() - 14));
  const std::string reordered = std::string(day)
                                    .append(text.substr(3, 5))
                                    .append(text.substr(text.size() - 4))
                                    .append(" ")
                                    .append(time);
  return ParseYearLast(reordered, digits);
}

// Jan 31, 2024 6:30:00 PM, as Java's and spreadsheets' American formats have it.
std::optional<CalendarTime> ParseMonthFirst(std::string_view text,
                                            pb::ColumnEncoding::Digits digits) {
  const size_t comma = text.find(',');
  const std::string reordered = absl::StrCat(
      std::string(text.substr(4, comma - 4)), " ", std::string(text.substr(0, 3)),
      absl::StrReplaceAll(std::string(text.substr(comma)), {{",", ""}, {"\u202f", " "}}));
  return ParseYearLast(reordered, digits);
}

// 20240131T183000Z, or 20240131 18:30:00.
std::optional<CalendarTime> ParseBasic(std::string text) {
  if (text[11] != ':') text.insert(13, ":").insert(11, ":");
  return ParseWritten(text.replace(8, 1, " ").insert(6, "-").insert(4, "-"));
}

std::optional<CalendarTime> ParseSerial(std::string_view text) {
  constexpr double kDaysTo1970 = 25569;
  const std::optional<double> days = ParseNumber(text, 1e5);
  if (!days) return std::nullopt;
  const chrono::seconds since(std::llround((*days - kDaysTo1970) * 86400));
  return MomentOf(chrono::sys_seconds(since));
}

std::optional<CalendarTime> ParseEpoch(std::string_view text) {
  constexpr double kMostSeconds = 1e11;  // As milliseconds, this is in 1973.
  std::optional<double> time = ParseNumber(text, 1e19);
  if (!time || *time < 0) return std::nullopt;
  while (*time >= kMostSeconds) *time /= 1000;
  return MomentOf(chrono::sys_seconds(chrono::seconds(static_cast<int64_t>(*time))));
}

std::optional<CalendarTime> ParseCompact(std::string_view text, bool has_century) {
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

// 20240306, or a date and then an hour or a time, as in 2024030618 and 2024-03-06T18.
std::optional<uint32_t> DayOfOtherName(std::string_view name) {
  if (!name.starts_with("19") && !name.starts_with("20")) return std::nullopt;
  const std::optional<CalendarTime> moment = ParseTimestamp(name, pb::ColumnEncoding::YYYYMMDD);
  if (!moment || !moment->weekday || !IsPlausible(*moment)) return std::nullopt;
  return moment->date;
}

// The names of a path's folders and file, without a key before them or an ending after them.
Names BareNamesOf(std::string_view url) {
  Names names = absl::StrSplit(PathAsNamed(url), '/');
  for (std::string& name : names) {
    name.erase(0, name.find('=') + 1);  // Nothing if it has no key.
    name = absl::StrReplaceAll(name.substr(0, name.find('.')), {{"%3A", ":"}});  // As Hive has it.
  }
  return names;
}

}  // namespace

std::optional<CalendarTime> ParseTimestamp(std::string_view text,
                                           pb::ColumnEncoding::Digits digits) {
  const size_t mark = std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
  if (mark == 4 && text.size() >= 8 && (text[4] == '-' || text[4] == '/'))
    return ParseWritten(text);
  if (mark == 4 && text.size() >= 16 && text[4] == '.' && text[13] == ':')
    return ParseWritten(text);
  if (mark == 8 && text.size() >= 15 && (text[8] == 'T' || text[8] == ' ')) {
    return ParseBasic(std::string(text));
  }
  if (mark == 0 && text.size() >= 11 && text[3] == ' ' && (text[5] == ',' || text[6] == ',') &&
      text.find(',') > 4) {
    return ParseMonthFirst(text, digits);
  }
  if (mark == 0 && text.size() >= 24 && text[3] == ' ' && text[13] == ':') {
    return ParseCalendarTime(text, digits);
  }
  if (mark <= 2 && mark < text.size() && !ParseNumber(text, 1e19))
    return ParseYearLast(text, digits);
  if (digits == pb::ColumnEncoding::SERIAL) return ParseSerial(text);
  if (digits != pb::ColumnEncoding::YYYYMMDD && digits != pb::ColumnEncoding::YYMMDDHH) {
    return ParseEpoch(text);
  }
  return ParseCompact(text, digits == pb::ColumnEncoding::YYYYMMDD);
}

bool MayBeHourOrUnixTime(std::string_view text, pb::ColumnEncoding::Digits digits) {
  if (text.size() != 10 || digits == pb::ColumnEncoding::YYYYMMDD || !text.starts_with("20"))
    return false;
  return ParseCompact(text, /*has_century=*/true).has_value();
}

std::optional<int> ParseZone(std::string_view text, absl::CivilMinute time) {
  Take(text, ' ');
  const bool universal = TakePrefix(text, "UTC") || TakePrefix(text, "GMT") || Take(text, 'Z');
  if (text.empty() || (universal && text[0] == '[')) return 0;
  const bool behind = Take(text, '-');
  if (!behind && !Take(text, '+')) {
    if (text.find('/') != std::string_view::npos) return OffsetOfRegion(text, time);
    const bool abbreviated =
        text.size() >= 3 && text.size() <= 5 && std::ranges::all_of(text, absl::ascii_isupper);
    return abbreviated ? std::optional(0) : std::nullopt;
  }
  const int hours = TakeNumber(text, 2);
  Take(text, ':');
  const int minutes = 60 * hours + std::max(TakeNumber(text, 2), 0);
  if (hours < 0 || !(text.empty() || text[0] == ' ' || text[0] == '[')) return std::nullopt;
  return behind ? -minutes : minutes;
}

std::optional<uint32_t> ParseDay(std::string_view text) {
  if (text.size() != 10 || text[4] != '-' || text[7] != '-') return std::nullopt;
  const auto moment = ParseTimestamp(text, pb::ColumnEncoding::EPOCH);
  if (!moment || !moment->weekday || !IsPlausible(*moment)) return std::nullopt;
  return moment->date;
}

std::optional<uint32_t> DayOfPath(std::string_view path) {
  const Names names = BareNamesOf(path);
  const auto is_number = [](const std::string& name) {
    return std::ranges::all_of(name, absl::ascii_isdigit);
  };
  // A bare 20240115 may name a run or an export that holds many days. So it counts only if no
  // folder with a plain word for a name, such as logs/, lies between it and the file.
  const Names written = absl::StrSplit(PathAsNamed(path), '/');
  const auto is_key_or_number = [&](const std::string& name) {
    return name.find('=') != name.npos || is_number(name);
  };
  const auto may_be_day = [&](size_t i) {
    return i + 1 == names.size() || written[i].find('=') != std::string::npos ||
           std::all_of(written.begin() + static_cast<ptrdiff_t>(i) + 1, written.end() - 1,
                       is_key_or_number);
  };
  // The plainest form wins, since an id or the time of an export may look like one of the others.
  std::array<std::set<uint32_t>, 3> by_form;
  for (size_t i = 0; i < names.size(); ++i) {
    if (const auto day = ParseDay(names[i])) by_form[0].insert(*day);
    if (const auto day = DayOfOtherName(names[i]); day && may_be_day(i)) by_form[2].insert(*day);
    if (i + 3 > names.size() || names[i].size() != 4) continue;
    const auto three = std::span(names).subspan(i, 3);
    if (!std::ranges::all_of(three, is_number)) continue;
    if (const auto day = DayOfOtherName(absl::StrJoin(three, "-"))) by_form[1].insert(*day);
  }
  for (const std::set<uint32_t>& days : by_form) {
    if (!days.empty()) return days.size() == 1 ? std::optional(*days.begin()) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace nightjar
