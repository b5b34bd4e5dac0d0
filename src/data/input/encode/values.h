// Numbers and absent values, as every format spells them. Each function gives nothing for damage.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace nightjar {

// Beyond these a value is a fault in the log, and would wreck the weights that it touches.
inline constexpr double kMaxRating = 1e3;
inline constexpr double kMaxRowWeight = 1e6;
inline constexpr double kMaxTrials = 1e10;
inline constexpr double kMaxFeatureValue = 1e10;
inline constexpr double kMaxBucketedNumber = 1e20;

// Removes `prefix` from the text, if it starts so.
inline bool TakePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

inline std::string_view WithoutSpaces(std::string_view text) {
  // find_first_not_of would call memchr for each byte.
  const auto is_space = [](char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; };
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

// Takes off what a CSV reader or a column of fixed width leaves around a value.
inline std::string_view WithoutPadding(std::string_view text) {
  while (text.starts_with(' ') || text.starts_with('\r')) text.remove_prefix(1);
  while (text.ends_with(' ') || text.ends_with('\r')) text.remove_suffix(1);
  return text;
}

// Whether it has a byte that no text has, as binary ids do.
inline bool HasControlBytes(std::string_view text) {
  unsigned found = 0;
  for (const uint8_t byte : text)
    found |= static_cast<unsigned>(byte < '\t' || (byte > '\r' && byte < ' '));
  return found != 0;
}

enum class Comma { kUnclear, kThousands, kDecimal };  // That of 1,234.

// As spreadsheets and reports write numbers: $12.50, 3.5%, (1.5), 1.5-, 1,234.56 or 1 234,56.
std::optional<double> ParseFormatted(std::string_view written, double limit, Comma comma);

std::optional<double> ParseLongNumber(std::string_view text, double limit);

// A number of at most `limit` in magnitude, plain or formatted. Takes a decimal comma, unless it
// could be a thousands separator.
inline std::optional<double> ParseNumber(std::string_view text, double limit) {
  // A digit, a point and one or two more, as in nearly every rating. The division rounds correctly.
  if ((text.size() == 3 || text.size() == 4) && text[1] == '.') {
    const auto digit = [](char c) { return static_cast<unsigned>(c - '0'); };
    const unsigned last = text.size() == 4 ? digit(text[3]) : 0;
    const double value = (100 * digit(text[0]) + 10 * digit(text[2]) + last) / 100.0;
    if (digit(text[0]) <= 9 && digit(text[2]) <= 9 && last <= 9 && value <= limit) return value;
  }
  return ParseLongNumber(text, limit);
}

// How databases, R, Python and spreadsheets write an absent number.
bool IsMissingNumber(std::string_view text);

// How Hive and Snowflake write an absent value of any type.
inline bool IsNullMarker(std::string_view text) { return text == "\\N" || text == "\\\\N"; }

// From true or false in any case.
std::optional<bool> ParseTruth(std::string_view text);

// Also from 1 or 0, yes or no, and the initials that databases write.
std::optional<bool> ParseFlag(std::string_view text);

bool IsUtf8(const std::string& text);
void AppendUtf8(uint32_t code, std::string& text);

// The digits of a whole number that was written as a float, such as 7.0 or 1.2345678E7. Any other
// text is returned as it is. The result may lie in `buffer`.
std::string_view AsWholeNumber(std::string_view text, std::span<char, 24> buffer);

// Whether the text could be a long id that has lost digits. Excel keeps six digits of a number that
// has twelve, and a double holds about sixteen.
bool IsRounded(std::string_view text);
std::string RoundedIdsFault(const std::string& column, std::string_view text);

// For messages: short, printable and in quotes.
std::string Excerpt(std::string_view text);
std::string BadNumber(const std::string& subject, std::string_view text, double limit);

}  // namespace nightjar
