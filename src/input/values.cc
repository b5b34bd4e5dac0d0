#include "input/values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <fast_float/fast_float.h>

#include <algorithm>
#include <cmath>

namespace nightjar {
namespace {

bool EqualsLowercase(std::string_view text, std::string_view lowercase) {
  return std::ranges::equal(text, lowercase, {}, absl::ascii_tolower);
}

bool HasDecimalComma(std::string_view text) {
  const size_t comma = text.find(',');
  if (comma == std::string_view::npos) return false;
  return text.size() - comma != 4 || comma > 4 || text.starts_with("0,") || text.starts_with("-0,");
}

// A digit, a point and one or two more, as in nearly every rating. The division rounds correctly.
std::optional<double> ParseShortDecimal(std::string_view text) {
  if (text.size() < 3 || text.size() > 4 || text[1] != '.') return std::nullopt;
  const auto digit = [](char c) { return static_cast<unsigned>(c - '0'); };
  const unsigned last = text.size() == 4 ? digit(text[3]) : 0;
  if (digit(text[0]) > 9 || digit(text[2]) > 9 || last > 9) return std::nullopt;
  return (100 * digit(text[0]) + 10 * digit(text[2]) + last) / 100.0;
}

}  // namespace

std::optional<double> ParseNumber(std::string_view text, double limit) {
  if (const auto value = ParseShortDecimal(text); value && *value <= limit) return value;
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const char* end = text.data() + text.size();
  double value = 0;
  auto result = fast_float::from_chars(text.data(), end, value);
  if (result.ptr != end && HasDecimalComma(text)) {
    result = fast_float::from_chars_advanced(
        text.data(), end, value, fast_float::parse_options(fast_float::chars_format::general, ','));
  }
  if (result.ec != std::errc() || result.ptr != end || !(std::abs(value) <= limit)) {
    return std::nullopt;
  }
  return value;
}

std::optional<float> ParseRareClick(std::string_view text) {
  if (EqualsLowercase(text, "false")) return 0;
  if (EqualsLowercase(text, "true")) return 1;
  const std::optional<double> number = ParseNumber(text, 1);
  if (!number || *number != std::trunc(*number)) return std::nullopt;
  return *number > 0 ? 1 : 0;
}

bool IsMissingNumber(std::string_view text) {
  return text.empty() || text == "NA" || text == "\\N" || EqualsLowercase(text, "null");
}

std::string Excerpt(std::string_view text) {
  constexpr size_t kMaxBytes = 60;
  return absl::StrCat("'", absl::CHexEscape(std::string(text.substr(0, kMaxBytes))),
                      text.size() > kMaxBytes ? "...'" : "'");
}

std::string BadClick(std::string_view text) {
  return "the label " + Excerpt(text) + " is not 0, 1 or -1";
}

std::string BadNumber(const std::string& subject, std::string_view text, double limit) {
  return absl::StrCat(subject, " ", Excerpt(text), " is not a plain number of at most ", limit);
}

}  // namespace nightjar
