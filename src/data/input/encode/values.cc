#include "data/input/encode/values.h"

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

bool TakeSuffix(std::string_view& text, std::string_view suffix) {
  if (!text.ends_with(suffix)) return false;
  text.remove_suffix(suffix.size());
  return true;
}

// Full-width forms, typeset signs and the digits of other scripts in ASCII, and any currency as $.
std::string InAscii(std::string_view text) {
  struct Range {
    std::string_view first;  // In UTF-8. The others differ from it in the last byte.
    std::string_view ascii;
  };
  constexpr std::string_view kDigits = "0123456789";
  constexpr std::array<Range, 15> kRanges{{{"＄", "$%&'()*+,-./0123456789"},
                                           {"\u0660", "0123456789%.,"},  // Arabic.
                                           {"\u06f0", kDigits},          // Persian.
                                           {"\u0966", kDigits},          // Devanagari.
                                           {"\u2212", "-"},
                                           {"\u2013", "-"},
                                           {"\u2019", "'"},
                                           {"\u00a0", " "},
                                           {"\u2009", " "},
                                           {"\u202f", " "},
                                           {"\u3000", " "},
                                           {"£", "$$$"},
                                           {"₩", "$$$$$$$$$$$$$$$$$$$$$"},  // Up to the rouble.
                                           {"￥", "$$"},
                                           {"R$", "$"}}};
  const auto stays = [](char letter) { return absl::ascii_isascii(letter) && letter != 'R'; };
  if (std::ranges::all_of(text, stays)) return std::string(text);
  std::string ascii;
  while (!text.empty()) {
    const auto place = [&](const Range& range) {
      return static_cast<uint8_t>(text[range.first.size() - 1] - range.first.back());
    };
    const auto* range = std::ranges::find_if(kRanges, [&](const Range& each) {
      return text[0] == each.first[0] && text.size() >= each.first.size() &&
             text.starts_with(each.first.substr(0, each.first.size() - 1)) &&
             place(each) < each.ascii.size();
    });
    ascii += range == kRanges.end() ? text[0] : range->ascii[place(*range)];
    text.remove_prefix(range == kRanges.end() ? 1 : range->first.size());
  }
  return ascii;
}

std::optional<double> ParsePlain(std::string_view text, char point) {
  double value = 0;
  const char* end = text.data() + text.size();
  const auto result = fast_float::from_chars_advanced(
      text.data(), end, value, fast_float::parse_options(fast_float::chars_format::general, point));
  return result.ec == std::errc() && result.ptr == end ? std::optional(value) : std::nullopt;
}

// Digits in groups of three, with any fraction: 1,234.5 or 1.234,5 or 1 234 or 1'234.
std::optional<double> ParseGrouped(std::string_view text) {
  size_t at = text.find_first_not_of("0123456789");
  if (at == 0 || at > 3 || text[0] == '0') return std::nullopt;
  const char mark = text[at];
  if (std::string_view(",. '").find(mark) == std::string_view::npos) return std::nullopt;
  std::string digits(text.substr(0, at));
  for (; at < text.size() && text[at] == mark; at += 4) {
    const std::string_view group = text.substr(at + 1, 3);
    if (group.size() < 3 || !std::ranges::all_of(group, absl::ascii_isdigit)) return std::nullopt;
    digits += group;
  }
  if (at == text.size()) return mark == '.' ? std::nullopt : ParsePlain(digits, '.');
  if (text[at] != '.' && text[at] != ',') return std::nullopt;
  return ParsePlain(digits.append(text.substr(at)), text[at]);
}

std::optional<double> ParseMagnitude(std::string_view text, Comma comma) {
  if (text.empty() || (!absl::ascii_isdigit(text[0]) && text[0] != '.')) return std::nullopt;
  if (const std::optional<double> plain = ParsePlain(text, '.')) return plain;
  const std::optional<double> decimal = ParsePlain(text, ',');
  const std::optional<double> grouped = ParseGrouped(text);
  if (!decimal || !grouped) return decimal ? decimal : grouped;
  if (comma == Comma::kUnclear) return std::nullopt;
  return comma == Comma::kDecimal ? decimal : grouped;
}

}  // namespace

std::optional<double> ParseFormatted(std::string_view written, double limit, Comma comma) {
  constexpr size_t kLongest = 100;
  if (written.empty() || written.size() > kLongest || absl::ascii_islower(written[0])) {
    return std::nullopt;
  }
  const std::string ascii = InAscii(written);
  std::string_view text = ascii;
  int signs = 0;
  int units = 0;
  bool negative = false;
  bool percent = false;
  for (size_t before = 0; text.size() != before;) {  // They come in any order: -$5, $-5, ($5).
    before = text.size();
    text = WithoutSpaces(text);
    if (text.starts_with('(') && text.ends_with(')')) {
      text = text.substr(1, text.size() - 2);
      negative = true;
      ++signs;
    } else if (TakePrefix(text, "-") || TakeSuffix(text, "-")) {
      negative = true;
      ++signs;
    } else if (TakePrefix(text, "+")) {
      ++signs;
    } else if (TakePrefix(text, "$") || TakeSuffix(text, "$")) {
      ++units;
    } else if (TakeSuffix(text, "%")) {
      percent = true;
      ++units;
    }
  }
  const std::optional<double> magnitude = ParseMagnitude(text, comma);
  if (!magnitude || signs > 1 || units > 1) return std::nullopt;
  const double value = *magnitude / (percent ? 100 : 1);
  return value <= limit ? std::optional(negative ? -value : value) : std::nullopt;
}

std::optional<double> ParseLongNumber(std::string_view text, double limit) {
  const std::string_view written = text;
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const char* end = text.data() + text.size();
  double value = 0;
  auto result = fast_float::from_chars(text.data(), end, value);
  if (result.ptr != end && HasDecimalComma(text)) {
    result = fast_float::from_chars_advanced(
        text.data(), end, value, fast_float::parse_options(fast_float::chars_format::general, ','));
  }
  if (result.ec != std::errc() || result.ptr != end) {
    return ParseFormatted(written, limit, Comma::kUnclear);
  }
  return std::abs(value) <= limit ? std::optional(value) : std::nullopt;
}

bool IsMissingNumber(std::string_view text) {
  constexpr std::array<std::string_view, 13> kSpellings{
      "na", "n/a",  "<na>",    "nan",     "nat",   "none",  "null",
      "?",  "#n/a", "#div/0!", "#value!", "#num!", "#null!"};
  return text.empty() || IsNullMarker(text) ||
         std::ranges::any_of(kSpellings, std::bind_front(EqualsLowercase, text));
}

std::optional<bool> ParseTruth(std::string_view text) {
  if (EqualsLowercase(text, "true")) return true;
  if (EqualsLowercase(text, "false")) return false;
  return std::nullopt;
}

std::optional<bool> ParseFlag(std::string_view text) {
  constexpr std::array<std::string_view, 12> kSpellings{"false", "true", "0",  "1",   "0.0", "1.0",
                                                        "f",     "t",    "no", "yes", "n",   "y"};
  const auto* found = std::ranges::find_if(kSpellings, std::bind_front(EqualsLowercase, text));
  if (found == kSpellings.end()) return std::nullopt;
  return (found - kSpellings.begin()) % 2 == 1;
}

void AppendUtf8(uint32_t code, std::string& text) {
  const int more = (code >= 0x80 ? 1 : 0) + (code >= 0x800 ? 1 : 0) + (code >= 0x10000 ? 1 : 0);
  text += static_cast<char>(more == 0 ? code : 0xff80U >> more | code >> 6 * more);
  for (int byte = more; byte-- > 0;) text += static_cast<char>(0x80 | (code >> 6 * byte & 0x3f));
}

bool IsUtf8(const std::string& text) {
  return google::protobuf::internal::IsStructurallyValidUTF8(text);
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

bool IsRounded(std::string_view text) {
  if (text.size() < 7 || text[1] != '.') return false;
  const size_t exponent = text.find_first_of("eE");
  if (exponent == std::string_view::npos) return false;
  const double size = ParseNumber(text, 1e300).value_or(0);
  return size > 0x1p53 || (size >= 1e11 && exponent <= 7 && text.substr(exponent, 2) == "E+");
}

std::string RoundedIdsFault(const std::string& column, std::string_view text) {
  return "the column " + Excerpt(column) + " has values like " + Excerpt(text) +
         ", which have lost digits if they are ids. Save the column as text, or declare its type "
         "when training, with --numeric or --categorical";
}

std::string Excerpt(std::string_view text) {
  constexpr size_t kMaxBytes = 60;
  size_t size = std::min(text.size(), kMaxBytes);
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;  // Mid-character.
  const std::string shown(text.substr(0, size));
  // Messages travel in protocol buffers, whose strings must be UTF-8.
  const bool utf8 = IsUtf8(shown);
  return absl::StrCat("'", utf8 ? absl::Utf8SafeCHexEscape(shown) : absl::CHexEscape(shown),
                      size < text.size() ? "...'" : "'");
}

std::string BadNumber(const std::string& subject, std::string_view text, double limit) {
  return absl::StrCat(subject, " ", Excerpt(text), " is not a plain number of at most ", limit);
}

}  // namespace nightjar
