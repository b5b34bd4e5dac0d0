#include "data/input/encode/other_spellings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "data/input/encode/date_layouts.h"
#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

std::optional<std::string> Utf8OfLatin1(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii) || IsUtf8(std::string(text))) return {};
  std::string utf8;
  for (const char byte : text) AppendUtf8(static_cast<uint8_t>(byte), utf8);
  return utf8;
}

bool LearntMoments(const ColumnEncoding& encoding) {
  return encoding.form() == ColumnEncoding::DATES || encoding.form() == ColumnEncoding::TIMES;
}

bool LearntTruthWords(const ColumnEncoding& encoding) {
  return IsTruthForm(encoding.form()) && encoding.type() == ColumnEncoding::CATEGORY &&
         encoding.has_date_layouts();
}

// Data frames add or drop a date's midnight, and JSON writes a T before the time.
std::optional<std::string> WithLearntTime(std::string_view text, const ColumnEncoding& encoding) {
  constexpr size_t kDateSize = 10;
  if (text.size() < kDateSize || text[4] != '-' || text[7] != '-') return {};
  std::string_view time = text.substr(kDateSize);
  if (!time.empty() && !TakePrefix(time, " ") && !TakePrefix(time, "T")) return {};
  if (time.ends_with('Z')) time.remove_suffix(1);
  if (time.find_first_not_of(".0", time.find('.')) == time.npos) {
    time = time.substr(0, time.find('.'));
  }
  if (time.empty()) time = "00:00:00";
  std::string learnt(text.substr(0, kDateSize));
  if (encoding.form() == ColumnEncoding::TIMES || time != "00:00:00")
    learnt.append(" ").append(time);
  return learnt == text ? std::nullopt : std::optional(learnt);
}

// For a text of digits. Under a declared kind, and in a column of codes, leading zeros are settled.
std::optional<std::string> WithLearntZeros(std::string_view digits,
                                           const ColumnEncoding& encoding) {
  if (encoding.kind() != ColumnEncoding::UNSTATED || encoding.ignores_zeros() ||
      !encoding.has_date_layouts())
    return {};
  const size_t width = encoding.longest_padded();
  if (width == 0 && digits.size() > 1 && digits[0] == '0')
    return std::string(WithoutLeadingZeros(digits));
  if (encoding.spelling() != ColumnEncoding::ZERO_PADDED || digits.size() == width) return {};
  digits = WithoutLeadingZeros(digits);
  if (digits.size() > width) return {};
  return std::string(width - digits.size(), '0').append(digits);
}

}  // namespace

std::optional<std::string> PlainDigitsOf(std::string_view text) {
  if (const std::optional<bool> truth = ParseTruth(text)) return *truth ? "1" : "0";
  if (TakePrefix(text, "=\"")) return std::string(text.substr(0, text.find('"')));
  std::array<char, 24> buffer{};
  // An exponent marks a rounded id, or a hexadecimal one.
  if (AsWholeNumber(text, buffer).find_first_not_of("-0123456789") == text.npos ||
      text.find_first_of("eE") != text.npos) {
    return {};
  }
  const std::string with_commas = absl::StrReplaceAll(std::string(text), {{".", ","}, {",", "."}});
  for (const std::string_view written : {text, std::string_view(with_commas)}) {
    const double number = ParseFormatted(written, 1e18, Comma::kThousands).value_or(NAN);
    if (number == std::trunc(number)) return std::to_string(static_cast<int64_t>(number));
  }
  return {};
}

std::optional<std::string> ThousandsOf(std::string_view text) {
  if (!text.ends_with(".000") || text.size() < 5 || text.size() > 7 || text[0] == '0') return {};
  return std::string(text.substr(0, text.size() - 4)) + "000";
}

bool MayGroupByPoints(std::string_view text) {
  if (text.find('.') == text.npos || text.find(',') != text.npos) return false;
  const std::string with_commas = absl::StrReplaceAll(std::string(text), {{".", ","}});
  const std::optional<double> grouped = ParseFormatted(with_commas, 1e18, Comma::kThousands);
  return grouped && grouped != ParseFormatted(text, 1e18, Comma::kThousands);
}

std::string GroupedByPointsFault(const std::string& column, std::string_view text) {
  return "the column " + Excerpt(column) + " has decimal commas, so the point in " + Excerpt(text) +
         " may group thousands. Write its values without a separator of thousands";
}

std::optional<std::string> UsualUuidOf(std::string_view text) {
  constexpr size_t kBytes = 16;
  std::string digits;
  if (text.size() == kBytes && !IsUtf8(std::string(text))) {
    digits = absl::BytesToHexString(std::string(text));
  } else if (text.size() == 2 * kBytes || text.starts_with('{') ||
             std::ranges::any_of(text, absl::ascii_isupper)) {
    digits = absl::AsciiStrToLower(std::string(text));
    std::erase_if(digits, [](char mark) { return mark == '-' || mark == '{' || mark == '}'; });
  }
  if (digits.size() != 2 * kBytes || !std::ranges::all_of(digits, absl::ascii_isxdigit)) return {};
  for (const size_t dash : {8, 13, 18, 23}) digits.insert(dash, "-");
  return digits;
}

bool LearntPlainDigits(const pb::ColumnEncoding& encoding) {
  return HasWholeSpelling(encoding) &&
         (HoldsIntegers(encoding) ||
          (encoding.form() == ColumnEncoding::OTHER && !encoding.has_written_numbers() &&
           encoding.time_shapes().empty()));
}

std::optional<std::string> RespellAsLearnt(std::string_view text,
                                           const pb::ColumnEncoding& encoding) {
  if (text.empty()) return {};
  if (encoding.spelling() == ColumnEncoding::UUID) return UsualUuidOf(text);
  if (encoding.has_capital_uuids()) {
    const std::optional<std::string> usual = UsualUuidOf(
        text.size() == 16 ? std::string(text) : absl::AsciiStrToUpper(std::string(text)));
    if (!usual || absl::AsciiStrToUpper(*usual) == text) return {};
    return absl::AsciiStrToUpper(*usual);
  }
  if (encoding.spelling() == ColumnEncoding::UTF8) return Utf8OfLatin1(text);
  if (LearntMoments(encoding)) return WithLearntTime(text, encoding);
  if (LearntTruthWords(encoding)) {
    const std::optional<bool> flag = ParseFlag(text);
    if (!flag) return {};
    const std::string_view word =
        kTruthWords[encoding.form() - ColumnEncoding::LOWER_TRUTH][*flag ? 1 : 0];
    return word == text ? std::nullopt : std::optional<std::string>(word);
  }
  if (!LearntPlainDigits(encoding)) return {};
  if (std::ranges::all_of(text, absl::ascii_isdigit)) return WithLearntZeros(text, encoding);
  if (auto thousands = ThousandsOf(text)) return thousands;
  const std::optional<bool> flag = ParseFlag(text);
  return flag ? (*flag ? "1" : "0") : PlainDigitsOf(text);
}

bool HasLearntSpelling(const pb::ColumnEncoding& encoding) {
  return !encoding.passing() && !encoding.added() &&
         (encoding.spelling() == ColumnEncoding::UUID || encoding.has_capital_uuids() ||
          encoding.spelling() == ColumnEncoding::UTF8 || LearntPlainDigits(encoding) ||
          LearntMoments(encoding) || encoding.date_layouts() != 0 || LearntTruthWords(encoding));
}

bool MayBeRespelt(std::string_view text, const pb::ColumnEncoding& encoding) {
  return IsDateInOtherLayout(text, encoding.date_layouts()) || RespellAsLearnt(text, encoding);
}

}  // namespace nightjar
