// Labels and numbers, as every format spells them. Each function gives nothing for damage.
#pragma once

#include <optional>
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

std::optional<float> ParseRareClick(std::string_view text);

// 1 for a click and 0 for none, from 0/1, -1/+1 or false/true.
inline std::optional<float> ParseClick(std::string_view text) {
  if (text.size() == 1 && (text[0] | 1) == '1') return text[0] & 1;
  if (text == "-1") return 0;
  if (text == "+1") return 1;
  return ParseRareClick(text);
}

// How databases and R write an absent number.
bool IsMissingNumber(std::string_view text);

// For messages: short, printable and in quotes.
std::string Excerpt(std::string_view text);
std::string BadClick(std::string_view text);
std::string BadNumber(const std::string& subject, std::string_view text, double limit);

}  // namespace nightjar
