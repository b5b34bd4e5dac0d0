// Timestamps, as databases and data frames write them.
#pragma once

#include <absl/time/civil_time.h>

#include <optional>
#include <string_view>

#include "job/schema.pb.h"

namespace nightjar {

// In UTC if the text names a zone or counts from 1970, and otherwise as written.
struct CalendarTime {
  std::optional<int> year;     // A time of day has none.
  std::optional<int> weekday;  // 0 is Sunday. None where day and month could be swapped.
  std::optional<int> hour;     // A date has none.
  int date = 0;                // In days since 1970, if there is a weekday.
};

// Writers put other years, such as 1970 or 9999, in place of an absent time.
inline bool IsPlausible(const CalendarTime& moment) {
  return !moment.year || (*moment.year >= 1990 && *moment.year <= 2060);
}

// Takes YYYY-MM-DD or YYYY/MM/DD, perhaps with a time and a zone; a time alone, or after a date
// that ends in its year; or digits in the given form.
std::optional<CalendarTime> ParseTimestamp(std::string_view text,
                                           pb::ColumnEncoding::Digits digits);

// Whether `digits` reads it as a Unix time, although it also spells a date and an hour.
bool MayBeHourOrUnixTime(std::string_view text, pb::ColumnEncoding::Digits digits);

// How many minutes the zone after a written time is ahead of UTC, if that is a zone: Z, +01:00, or
// Europe/Berlin. An offset counts, whatever name follows it. An abbreviation by itself gives 0,
// since IST or CST may be any of several zones.
std::optional<int> ParseZone(std::string_view text, absl::CivilMinute time);

// Takes only YYYY-MM-DD. The result is in days since 1970.
std::optional<uint32_t> ParseDay(std::string_view text);

// The date of a path or URL in which one folder or file is named for a day or an hour, apart from a
// key before it and an ending after it: 2024-03-06.csv, dt=20240306, or year=2024/month=3/day=6.
// Nothing if the path names two different dates in one of these ways.
std::optional<uint32_t> DayOfPath(std::string_view path);

}  // namespace nightjar
