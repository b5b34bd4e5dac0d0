// Numbers and absent values, as every format spells them. Each function gives nothing for damage.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace nightjar {

// Beyond these a value is a fault in the log, and would wreck the weights that it touches.
inline constexpr double kMaxRating = 1e3;
inline constexpr double kMaxRowWeight = 1e6;
inline constexpr double kMaxFeatureValue = 1e10;
inline constexpr double kMaxBucketedNumber = 1e20;

// Removes `prefix` from the text, if it starts so.
inline bool TakePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::optional<double> ParseLongNumber(std::string_view text, double limit);

// A decimal number of at most `limit` in magnitude. Takes a decimal comma, unless it could be a
// thousands separator, and the forms $12.50, 3.5% and 1,234.56.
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

// The digits of a whole number that was written as a float, such as 7.0 or 1.2345678E7. Any other
// text is returned as it is. The result may lie in `buffer`.
std::string_view AsWholeNumber(std::string_view text, std::span<char, 24> buffer);

// For messages: short, printable and in quotes.
std::string Excerpt(std::string_view text);
std::string BadNumber(const std::string& subject, std::string_view text, double limit);

}  // namespace nightjar
