#include "data/input/encode/durations.h"

#include <array>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <initializer_list>

#include "data/input/encode/values.h"

namespace nightjar {
namespace {

constexpr double kDaySeconds = 86'400;
constexpr double kMonthSeconds = 30 * kDaySeconds;
constexpr double kYearSeconds = 365 * kDaySeconds;

using TimeUnits = std::initializer_list<std::pair<std::string_view, double>>;

// Takes a number and then `unit`, or nothing.
std::optional<double> TakeAmount(std::string_view& text, std::string_view unit) {
  double amount = 0;
  const char* const end = text.data() + text.size();
  const auto read = std::from_chars(text.data(), end, amount, std::chars_format::fixed);
  std::string_view rest(read.ptr, end);
  if (read.ec != std::errc() || !TakePrefix(rest, unit)) return std::nullopt;
  text = rest;
  return amount;
}

// Any of the units, in their order. After a word may come its plural, a comma and a space.
double TakeAmounts(std::string_view& text, TimeUnits units) {
  double seconds = 0;
  for (const auto& [unit, length] : units) {
    const std::optional<double> amount = TakeAmount(text, unit);
    if (!amount) continue;
    seconds += *amount * length;
    for (const char* tail : {"th", "s", ",", " "}) TakePrefix(text, tail);
  }
  return seconds;
}

std::optional<double> ParseIsoDuration(std::string_view text) {
  if (text.empty() || text.ends_with('T')) return std::nullopt;
  double seconds = TakeAmounts(
      text,
      {{"Y", kYearSeconds}, {"M", kMonthSeconds}, {"W", 7 * kDaySeconds}, {"D", kDaySeconds}});
  if (TakePrefix(text, "T")) seconds += TakeAmounts(text, {{"H", 3600}, {"M", 60}, {"S", 1}});
  return text.empty() ? std::optional(seconds) : std::nullopt;
}

std::optional<double> ParseClockDuration(std::string_view text) {
  const double sign = TakePrefix(text, "-") ? -1 : 1;
  TakePrefix(text, "+");
  const std::optional<double> hours = TakeAmount(text, ":");
  if (!hours || text.size() < 5 || text[2] != ':') return std::nullopt;
  const std::optional<double> minutes = TakeAmount(text, ":");
  const std::optional<double> seconds = TakeAmount(text, "");
  if (!minutes || !seconds || *minutes >= 60 || *seconds >= 60 || !text.empty()) {
    return std::nullopt;
  }
  return sign * (3600 * *hours + 60 * *minutes + *seconds);
}

std::optional<double> ParseAnyDuration(std::string_view text) {
  if (std::array<uint32_t, 3> parts{}; text.size() == sizeof parts && text[3] == '\0') {
    std::memcpy(parts.data(), text.data(), sizeof parts);
    return parts[0] * kMonthSeconds + parts[1] * kDaySeconds + parts[2] / 1e3;
  }
  if (TakePrefix(text, "P")) return ParseIsoDuration(text);
  // In these two a sign counts for all the parts.
  const auto negated = [](std::optional<double> seconds) {
    return seconds ? std::optional(-*seconds) : std::nullopt;
  };
  if (TakePrefix(text, "-P")) return negated(ParseIsoDuration(text));
  if (TakePrefix(text, "INTERVAL '")) {
    text = text.substr(0, text.find('\''));
    const bool negative = TakePrefix(text, "-");
    const double days = TakeAmount(text, " ").value_or(0);
    std::optional<double> seconds = ParseClockDuration(text);
    if (seconds) *seconds += days * kDaySeconds;
    return negative ? negated(seconds) : seconds;
  }
  if (text.empty()) return std::nullopt;
  const double whole =
      TakeAmounts(text, {{" year", kYearSeconds}, {" mon", kMonthSeconds}, {" day", kDaySeconds}});
  const std::optional<double> rest = text.empty() ? 0 : ParseClockDuration(text);
  return rest ? std::optional(whole + *rest) : std::nullopt;
}

}  // namespace

std::optional<double> ParseDuration(std::string_view text) {
  const std::optional<double> seconds = ParseAnyDuration(text);
  if (!seconds || !(std::abs(*seconds) <= kMaxBucketedNumber)) return std::nullopt;
  // Whole milliseconds, which every writer keeps. Their sums also differ in the last bit.
  return std::floor(std::round(*seconds * 1e6) / 1e3) / 1e3;
}

}  // namespace nightjar
