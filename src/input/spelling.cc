#include "input/spelling.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>

#include "input/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;
using Values = std::span<const std::string>;

constexpr int64_t kFewestRows = 10;

bool IsWhole(const std::string& text) {
  std::array<char, 24> buffer{};
  std::string_view digits = AsWholeNumber(text, buffer);
  TakePrefix(digits, "-");
  return !digits.empty() && std::ranges::all_of(digits, absl::ascii_isdigit);
}

bool IsPadded(const std::string& text) {
  return text[0] == '0' && absl::ascii_isdigit(text[1]) && IsWhole(text);
}

bool IsUtf8BeyondAscii(const std::string& text) {
  return !std::ranges::all_of(text, absl::ascii_isascii) && IsUtf8(text);
}

bool IsFormatted(const std::string& text) {
  if (ParseTruth(text) || text.starts_with("=\"")) return true;
  return text.find_first_of(",' ") != std::string::npos &&
         ParseFormatted(text, kMaxBucketedNumber, Comma::kThousands);
}

// Excel keeps six digits of a number that has twelve, and a double holds about sixteen.
bool IsRounded(const std::string& text) {
  const size_t exponent = text.find_first_of("eE");
  if (text.size() < 7 || text[1] != '.' || exponent == std::string::npos) return false;
  const double size = ParseNumber(text, 1e300).value_or(0);
  return size > 0x1p53 || (size >= 1e11 && exponent <= 7 && text.substr(exponent, 2) == "E+");
}

// The first value for which `holds` does, if a fifth of all are like it.
const std::string* FindCommon(Values values, absl::FunctionRef<bool(const std::string&)> holds) {
  const int64_t count = std::ranges::count_if(values, holds);
  if (count < kFewestRows || 5 * count < std::ssize(values)) return nullptr;
  return &*std::ranges::find_if(values, holds);
}

absl::Status Refuse(const std::string& column, const std::string& value, const char* reason) {
  return absl::InvalidArgumentError(
      absl::StrCat("the column ", Excerpt(column), " has values like ", Excerpt(value), reason));
}

}  // namespace

pb::ColumnEncoding::Spelling FindSpelling(Values values) {
  if (std::ranges::any_of(values, IsUtf8BeyondAscii) && std::ranges::all_of(values, IsUtf8)) {
    return ColumnEncoding::UTF8;
  }
  const auto fits = [](const std::string& text) { return IsWhole(text) || IsMissingNumber(text); };
  if (!std::ranges::all_of(values, fits) || std::ranges::none_of(values, IsWhole)) {
    return ColumnEncoding::ANY;
  }
  const auto padded = std::ranges::find_if(values, IsPadded);
  const auto as_wide = [&](const std::string& text) {
    return text.size() == padded->size() || IsMissingNumber(text);
  };
  return padded != values.end() && std::ranges::all_of(values, as_wide)
             ? ColumnEncoding::ZERO_PADDED
             : ColumnEncoding::WHOLE_NUMBERS;
}

absl::Status CheckIdsAreWhole(Values values, const std::string& column) {
  const std::string* rounded = FindCommon(values, IsRounded);
  if (rounded == nullptr) return absl::OkStatus();
  return Refuse(column, *rounded,
                ", which have lost digits if they are ids. Save the column as text, or declare its "
                "type when training, with --numeric or --categorical");
}

absl::Status CheckSpelling(Values values, const pb::ColumnEncoding& encoding) {
  const std::string& column = encoding.source();
  if (encoding.spelling() == ColumnEncoding::ANY || encoding.passing()) return absl::OkStatus();
  if (encoding.spelling() == ColumnEncoding::UTF8) {
    const auto other = std::ranges::find_if_not(values, IsUtf8);
    if (std::ssize(values) - std::ranges::count_if(values, IsUtf8) < kFewestRows ||
        std::ranges::any_of(values, IsUtf8BeyondAscii)) {
      return absl::OkStatus();
    }
    return Refuse(column, *other, ", but the model learnt it in UTF-8. Save the file so");
  }
  NJ_RETURN_IF_ERROR(CheckIdsAreWhole(values, column));
  if (const std::string* formatted = FindCommon(values, IsFormatted)) {
    return Refuse(column, *formatted, ", but the model learnt it in plain digits");
  }
  if (encoding.spelling() != ColumnEncoding::ZERO_PADDED || std::ranges::any_of(values, IsPadded)) {
    return absl::OkStatus();
  }
  // All had one width.
  std::vector<std::string> whole;
  std::ranges::copy_if(values, std::back_inserter(whole), IsWhole);
  if (std::ssize(whole) < kFewestRows) return absl::OkStatus();
  const auto [shortest, longest] = std::ranges::minmax(whole, {}, &std::string::size);
  if (shortest.size() == longest.size()) return absl::OkStatus();
  return Refuse(column, shortest,
                ", but the model learnt it with leading zeros. Read and save it as text");
}

}  // namespace nightjar
