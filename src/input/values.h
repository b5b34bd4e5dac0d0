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

// A decimal number of at most `limit` in magnitude. Takes a decimal comma, unless it could be a
// thousands separator.
std::optional<double> ParseNumber(std::string_view text, double limit);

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
