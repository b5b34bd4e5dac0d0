#include "data/input/schema/spelling.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <functional>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/values.h"
#include "data/input/schema/column_types.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;
using Values = std::span<const std::string>;

constexpr int64_t kFewestRows = 10;

bool IsPadded(const std::string& text) {
  return text[0] == '0' && absl::ascii_isdigit(text[1]) && IsWhole(text);
}

struct DistinctValues {
  explicit DistinctValues(Values values) {
    for (const std::string& text : values) {
      if (!IsMissingNumber(text)) (IsWhole(text) ? numbers : words).insert(text);
    }
  }

  // A word such as "unknown" does not hide that the numbers are codes. But among many words, as in
  // hexadecimal ids, some are all digits by chance.
  bool are_codes() const { return words.size() < numbers.size(); }

  std::set<std::string_view> numbers;  // Whole ones.
  std::set<std::string_view> words;
};

bool IsUtf8BeyondAscii(const std::string& text) {
  return !std::ranges::all_of(text, absl::ascii_isascii) && IsUtf8(text);
}

// As bytes, without dashes or in capitals.
bool IsOtherUuid(const std::string& text) {
  if (text.size() == 32) return std::ranges::all_of(text, absl::ascii_isxdigit);
  return text.size() <= 16 ? !IsUtf8(text) : !IsUuid(text) && IsUuid(absl::AsciiStrToLower(text));
}

// As pandas and DuckDB write bytes in CSV.
bool IsEscaped(const std::string& text) {
  return text.find("\\x") != std::string::npos && std::ranges::all_of(text, absl::ascii_isprint);
}

bool IsFormatted(const std::string& text) {
  if (ParseTruth(text) || text.starts_with("=\"")) return true;
  return text.find_first_of(",' ") != std::string::npos &&
         ParseFormatted(text, kMaxBucketedNumber, Comma::kThousands);
}

// The first value for which `holds` does, if a fifth of all are like it.
const std::string* FindCommon(Values values, absl::FunctionRef<bool(const std::string&)> holds) {
  const int64_t count = std::ranges::count_if(values, holds);
  if (count < kFewestRows || 5 * count < std::ssize(values)) return nullptr;
  return &*std::ranges::find_if(values, holds);
}

// A 32-bit float holds 24 bits, so longer ids end in zero bits, or are written in its fewest
// digits. Finds one if all the long values are so, where chance would do that under once in a
// million times.
const std::string* FindRoundedToFloat(Values values) {
  const std::string* example = nullptr;
  std::set<float> distinct;
  int lost_bits = 0;
  for (const std::string& text : values) {
    const double number = text.size() < 8 ? 0 : ParseNumber(text, 1e30).value_or(0);
    if (std::abs(number) <= 0x1p24) continue;
    const auto rounded = static_cast<float>(number);
    std::array<char, 24> buffer{};
    char* const end =
        std::to_chars(buffer.begin(), buffer.end(), rounded, std::chars_format::scientific).ptr;
    const bool has_exponent = text.find_first_of("eE") != std::string::npos;
    if (number != rounded && !(has_exponent && number == ParseNumber({buffer.data(), end}, 1e30)))
      return nullptr;
    if (distinct.insert(rounded).second) lost_bits += std::ilogb(rounded) - 23;
    // Round numbers, such as sizes in bytes, leave the float's last bit unused too.
    if (std::bit_cast<uint32_t>(rounded) % 2 == 1) example = &text;
  }
  return distinct.size() >= 3 && lost_bits >= 20 ? example : nullptr;
}

absl::Status Refuse(const std::string& column, const std::string& value, const char* reason) {
  return absl::InvalidArgumentError(
      absl::StrCat("the column ", Excerpt(column), " has values like ", Excerpt(value), reason));
}

absl::Status RefuseRounded(const std::string& column, const std::string* example) {
  if (example == nullptr) return absl::OkStatus();
  return absl::InvalidArgumentError(RoundedIdsFault(column, *example));
}

}  // namespace

bool IsUuid(const std::string& text) {
  return text.size() == 36 && std::ranges::count(text, '-') == 4 &&
         text.find_first_not_of("0123456789abcdef-") == std::string::npos;
}

bool IsWhole(const std::string& text) {
  std::array<char, 24> buffer{};
  std::string_view digits = AsWholeNumber(text, buffer);
  TakePrefix(digits, "-");
  return !digits.empty() && std::ranges::all_of(digits, absl::ascii_isdigit);
}

void NoteSpelling(Values values, pb::ColumnEncoding& encoding) {
  if (std::ranges::all_of(values, IsMissingNumber)) return;
  const bool had_zeros = encoding.spelling() != ColumnEncoding::NEVER_PADDED;
  const bool utf8 =
      std::ranges::any_of(values, IsUtf8BeyondAscii) && std::ranges::all_of(values, IsUtf8);
  encoding.set_spelling(utf8 ? ColumnEncoding::UTF8 : ColumnEncoding::ANY);
  if (FindCommon(values, [](const std::string& text) { return !IsUtf8(text); }) != nullptr) {
    return encoding.set_spelling(ColumnEncoding::BYTES);
  }
  if (std::ranges::all_of(values,
                          [](auto& text) { return IsUuid(text) || IsMissingNumber(text); })) {
    return encoding.set_spelling(ColumnEncoding::UUID);
  }
  const DistinctValues distinct(values);
  if (!distinct.are_codes() || !CheckIdsAreWhole(values, "").ok()) return;
  std::set<size_t> lengths;
  for (const std::string_view number : distinct.numbers) lengths.insert(number.size());
  const bool padded = std::ranges::any_of(values, IsPadded);
  const bool has_width = padded && lengths.size() == 1;
  // Once set it stays, as the model's features depend on it.
  if (has_width && had_zeros && encoding.padded_digits() == 0 &&
      *lengths.begin() <= kMostPaddedDigits) {
    encoding.set_padded_digits(*lengths.begin());
  }
  if (!distinct.words.empty()) return;
  encoding.set_spelling(ColumnEncoding::WHOLE_NUMBERS);
  if (has_width) {
    encoding.set_spelling(ColumnEncoding::ZERO_PADDED);
  } else if (!padded && lengths.size() > 1 && encoding.padded_digits() == 0) {
    encoding.set_spelling(ColumnEncoding::NEVER_PADDED);
  }
}

bool ZerosMeanNothing(Values values) {
  const DistinctValues distinct(values);
  std::set<std::string_view> bare;
  const auto is_new = [&](std::string_view number) {
    return bare.insert(WithoutLeadingZeros(number)).second;
  };
  return distinct.are_codes() && std::ranges::all_of(distinct.numbers, is_new);
}

void NotePaddedLength(Values values, pb::ColumnEncoding& encoding) {
  for (const std::string& text : values) {
    if (text.size() > encoding.longest_padded() && IsPadded(text)) {
      encoding.set_longest_padded(text.size());
    }
  }
}

absl::Status CheckIdsAreWhole(Values values, const std::string& column) {
  // Only the longest ids are rounded, so among whole numbers a single one is proof.
  const auto fits = [](const std::string& text) {
    return IsWhole(text) || IsMissingNumber(text) || IsRounded(text);
  };
  const int64_t count = std::ranges::count_if(values, IsRounded);
  if (count >= kFewestRows || (count > 0 && std::ranges::all_of(values, fits))) {
    return RefuseRounded(column, &*std::ranges::find_if(values, IsRounded));
  }
  return RefuseRounded(column, FindRoundedToFloat(values));
}

absl::Status CheckKindRemains(Values values, const pb::ColumnEncoding& encoding) {
  const bool is_flag = encoding.type() == ColumnEncoding::FLAG && encoding.declared();
  const bool is_whole = HasWholeSpelling(encoding);
  if (!(is_flag || is_whole) || encoding.passing() || !Varies(values)) return absl::OkStatus();
  const auto fits = [&](const std::string& text) {
    if (is_flag) return ParseFlag(text).has_value();
    return IsWhole(text) || ReadNumber(text, encoding.comma());  // An id may have any length.
  };
  const std::string* other = FindCommon(values, std::not_fn(IsMissingNumber));
  if (other == nullptr || std::ranges::any_of(values, fits)) return absl::OkStatus();
  return Refuse(encoding.source(), *other,
                is_flag ? ", but the model learnt it as true or false"
                        : ", but the model learnt it in plain digits");
}

absl::Status CheckSpelling(Values values, const pb::ColumnEncoding& encoding) {
  const std::string& column = encoding.source();
  if (encoding.spelling() == ColumnEncoding::ANY || encoding.passing()) return absl::OkStatus();
  if (encoding.spelling() == ColumnEncoding::UUID) {
    const std::string* other = FindCommon(values, IsOtherUuid);
    if (other == nullptr) return absl::OkStatus();
    return Refuse(column, *other,
                  ", but the model learnt UUIDs as text, in lower case with dashes");
  }
  if (encoding.spelling() == ColumnEncoding::BYTES) {
    const std::string* escaped = FindCommon(values, IsEscaped);
    if (escaped == nullptr) return absl::OkStatus();
    return Refuse(column, *escaped, ", but the model learnt the bytes themselves. Use Parquet");
  }
  if (encoding.spelling() == ColumnEncoding::UTF8) {
    const auto other = std::ranges::find_if_not(values, IsUtf8);
    if (std::ssize(values) - std::ranges::count_if(values, IsUtf8) < kFewestRows ||
        std::ranges::any_of(values, IsUtf8BeyondAscii)) {
      return absl::OkStatus();
    }
    return Refuse(column, *other, ", but the model learnt it in UTF-8. Save the file so");
  }
  if (encoding.reads_literals()) {
    NJ_RETURN_IF_ERROR(CheckIdsAreWhole(values, column));
  } else if (FindRoundedToFloat(values) == nullptr) {
    // Release 0.2.0 could learn some ids that had been rounded, and must still score them.
    NJ_RETURN_IF_ERROR(RefuseRounded(column, FindCommon(values, IsRounded)));
  }
  // Only numbers of over three digits get a separator, and those may be few.
  const bool few_tell = encoding.reads_literals() && !encoding.of_numbers();
  if (few_tell ? std::ranges::count_if(values, IsFormatted) >= kFewestRows
               : FindCommon(values, IsFormatted) != nullptr) {
    return Refuse(column, *std::ranges::find_if(values, IsFormatted),
                  ", but the model learnt it in plain digits");
  }
  if (encoding.ignores_zeros()) return absl::OkStatus();
  if (encoding.spelling() == ColumnEncoding::NEVER_PADDED) {
    const std::string* padded = FindCommon(values, IsPadded);
    if (padded != nullptr)
      return Refuse(column, *padded, ", but the model learnt it without leading zeros");
  }
  if (encoding.spelling() != ColumnEncoding::ZERO_PADDED || encoding.padded_digits() > 0 ||
      std::ranges::any_of(values, IsPadded)) {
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
