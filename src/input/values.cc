#include "input/values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <fast_float/fast_float.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <functional>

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

// As spreadsheets and reports write numbers: $12.50, 3.5% or 1,234.56. Without a point, commas
// could as well mark a decimal or separate a list's items.
std::optional<double> ParseFormatted(std::string_view text) {
  const bool typeset = TakePrefix(text, "−");  // U+2212.
  const bool negative = typeset || TakePrefix(text, "-");
  const bool money = TakePrefix(text, "$") || TakePrefix(text, "€") || TakePrefix(text, "£");
  const bool percent = !money && text.ends_with('%');
  if (percent) text.remove_suffix(1);
  if (text.empty() || !absl::ascii_isdigit(text[0])) return std::nullopt;
  const size_t point = text.find('.');
  const bool grouped = point != std::string_view::npos && text.find(',') < point;
  if (!typeset && !money && !percent && !grouped) return std::nullopt;
  std::string digits;
  for (size_t i = 0; i < text.size(); ++i) {
    const bool between_groups = grouped && i < point && (point - i) % 4 == 0;
    if (between_groups != (text[i] == ',')) return std::nullopt;
    if (!between_groups) digits += text[i];
  }
  double value = 0;
  const char* end = digits.data() + digits.size();
  const auto result = fast_float::from_chars(digits.data(), end, value);
  if (result.ec != std::errc() || result.ptr != end) return std::nullopt;
  return (negative ? -value : value) / (percent ? 100 : 1);
}

}  // namespace

std::optional<double> ParseLongNumber(std::string_view text, double limit) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const char* end = text.data() + text.size();
  double value = 0;
  auto result = fast_float::from_chars(text.data(), end, value);
  if (result.ptr != end && HasDecimalComma(text)) {
    result = fast_float::from_chars_advanced(
        text.data(), end, value, fast_float::parse_options(fast_float::chars_format::general, ','));
  }
  const std::optional<double> number =
      result.ec == std::errc() && result.ptr == end ? value : ParseFormatted(text);
  return number && std::abs(*number) <= limit ? number : std::nullopt;
}

bool IsMissingNumber(std::string_view text) {
  constexpr std::array<std::string_view, 9> kSpellings{"na",  "n/a",  "#n/a", "<na>", "nan",
                                                       "nat", "none", "null", "?"};
  return text.empty() || IsNullMarker(text) ||
         std::ranges::any_of(kSpellings, std::bind_front(EqualsLowercase, text));
}

std::optional<bool> ParseTruth(std::string_view text) {
  if (EqualsLowercase(text, "true")) return true;
  if (EqualsLowercase(text, "false")) return false;
  return std::nullopt;
}

std::string_view AsWholeNumber(std::string_view text, std::span<char, 24> buffer) {
  const size_t first = text.starts_with('-') ? 1 : 0;
  size_t point = first;
  while (point < text.size() && absl::ascii_isdigit(text[point])) ++point;
  if (point == first || point + 1 >= text.size() || text[point] != '.') return text;
  if (text[first] == '0' && point > first + 1) return text;
  if (text.find_first_not_of('0', point + 1) == std::string_view::npos) {
    return text[first] == '0' ? "0" : text.substr(0, point);
  }
  // Java writes doubles from ten million on with an exponent. Up to 2^53 they are exact.
  if (point > first + 1 || text.find_first_of("eE", point) == std::string_view::npos) return text;
  const std::optional<double> number = ParseNumber(text, 0x1p53);
  if (!number || *number != std::trunc(*number)) return text;
  char* const out = buffer.data();
  return {out, std::to_chars(out, out + buffer.size(), static_cast<int64_t>(*number)).ptr};
}

std::string Excerpt(std::string_view text) {
  constexpr size_t kMaxBytes = 60;
  size_t size = std::min(text.size(), kMaxBytes);
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;  // Mid-character.
  const std::string shown(text.substr(0, size));
  // Messages travel in protocol buffers, whose strings must be UTF-8.
  const bool utf8 = google::protobuf::internal::IsStructurallyValidUTF8(shown);
  return absl::StrCat("'", utf8 ? absl::Utf8SafeCHexEscape(shown) : absl::CHexEscape(shown),
                      size < text.size() ? "...'" : "'");
}

std::string BadNumber(const std::string& subject, std::string_view text, double limit) {
  return absl::StrCat(subject, " ", Excerpt(text), " is not a plain number of at most ", limit);
}

}  // namespace nightjar
