#include "data/input/schema/spelling.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cfloat>
#include <charconv>
#include <cmath>
#include <functional>
#include <set>

#include "data/input/encode/date_layouts.h"
#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/other_spellings.h"
#include "data/input/encode/released_spellings.h"
#include "data/input/encode/values.h"
#include "data/input/schema/column_types.h"
#include "data/input/schema/typed_forms.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;
using Values = std::span<const std::string>;

constexpr int64_t kFewestRows = 10;

struct DistinctValues {
  explicit DistinctValues(Values values) {
    for (const std::string& text : values) {
      if (!IsMissingNumber(text)) (IsWhole(text) ? numbers : words).insert(text);
      if (IsWhole(text)) lengths.insert(text.size());
      has_padded |= IsPadded(text);
    }
  }

  // A word such as "unknown" does not hide that the numbers are codes. But among many words, as in
  // hexadecimal ids, some are all digits by chance.
  bool are_codes() const { return words.size() < numbers.size(); }

  std::set<std::string_view> numbers;  // Whole ones.
  std::set<std::string_view> words;
  std::set<size_t> lengths;  // Of the numbers.
  bool has_padded = false;
};

bool IsUtf8BeyondAscii(const std::string& text) {
  return !std::ranges::all_of(text, absl::ascii_isascii) && IsUtf8(text);
}

bool IsOtherUuid(const std::string& text) { return UsualUuidOf(text).has_value(); }

// As pandas and DuckDB write bytes in CSV.
bool IsEscaped(const std::string& text) {
  return text.find("\\x") != std::string::npos && std::ranges::all_of(text, absl::ascii_isprint);
}

bool IsFormatted(const std::string& text) { return PlainDigitsOf(text).has_value(); }

// Whether the values have one form, but for placeholders such as "unknown". A value that
// `is_other` is no placeholder, but the same thing in another form.
bool AreAllBarPlaceholders(Values values, bool (*has_form)(const std::string&),
                           bool (*is_other)(const std::string&)) {
  std::set<std::string_view> formed;
  std::set<std::string_view> words;
  for (const std::string& text : values) {
    if (has_form(text)) {
      if (formed.size() <= kMostPlaceholders) formed.insert(text);
    } else if (!IsMissingNumber(text) && words.insert(text).second &&
               (words.size() > kMostPlaceholders || is_other(text))) {
      return false;
    }
  }
  return words.size() < formed.size();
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
    // A float's exponent follows a point or one digit. 1234e012 is a hexadecimal id.
    if (has_exponent && text.find_first_of("eE") > (text[0] == '-' ? 2U : 1U) &&
        text.find('.') == std::string::npos) {
      continue;
    }
    if (number != rounded && !(has_exponent && number == ParseNumber({buffer.data(), end}, 1e30)))
      return nullptr;
    if (distinct.insert(rounded).second) lost_bits += std::ilogb(rounded) - 23;
    // Round numbers, such as sizes in bytes, leave the float's last bit unused too.
    if (std::bit_cast<uint32_t>(rounded) % 2 == 1) example = &text;
  }
  return distinct.size() >= 3 && lost_bits >= 20 ? example : nullptr;
}

absl::Status RefuseRounded(const std::string& column, const std::string* example) {
  if (example == nullptr) return absl::OkStatus();
  return absl::InvalidArgumentError(RoundedIdsFault(column, *example));
}

// Whether two readings give any of the values other features.
bool ReadDifferently(Values values, const ColumnEncoding& one, const ColumnEncoding& other) {
  const std::array<ColumnEncoder, 2> encoders{{{"", one}, {"", other}}};
  return std::ranges::any_of(values, [&](const std::string& text) {
    if (encoders[0].Encode(text) != encoders[1].Encode(text)) return true;
    if (one.type() != ColumnEncoding::LIST) return false;
    std::array<Rows, 2> items;
    encoders[0].AppendItems(text, items[0]);
    encoders[1].AppendItems(text, items[1]);
    return items[0].features != items[1].features;
  });
}

bool HasShape(const std::string& text) { return !ShapeOfText(text).empty(); }

// Whether it is a date, time or truth word in a shape that no training file had.
bool HasOtherShape(const std::string& text, const ColumnEncoding& encoding) {
  const auto& shapes = encoding.time_shapes();
  const std::string shape = ShapeOfText(text);
  const ColumnEncoding::Form form = FormOfText(text);
  if (encoding.type() == ColumnEncoding::LIST && IsTruthForm(form))
    return false;  // True is true there.
  const bool is_typed = form == encoding.form() && form != ColumnEncoding::OTHER;
  return !shape.empty() && !is_typed && std::ranges::count(shapes, shape) == 0;
}

// A value that shows the file to be respelt, and how the model learnt the column.
struct Respelt {
  const std::string* example = nullptr;
  const char* learnt = "";
};

Respelt FindRespeltDigits(Values values, const ColumnEncoding& encoding) {
  const auto is_number = [&](const std::string& text) {
    return IsWhole(text) || ReadNumber(text, encoding.comma());  // An id may have any length.
  };
  if (HoldsIntegers(encoding) && Varies(values) && std::ranges::none_of(values, is_number)) {
    return {FindCommon(values, std::not_fn(IsMissingNumber)), "in plain digits"};
  }
  const ColumnEncoder encoder("", encoding);
  const auto is_formatted = [&](const std::string& text) {
    const std::optional<std::string> digits = PlainDigitsOf(text);
    return digits &&
           !(HoldsNumbers(encoding) && encoder.EncodeItem(text) == encoder.EncodeItem(*digits));
  };
  // Only numbers of over three digits get a separator, and those may be few.
  const bool few_tell = encoding.reads_literals() && !encoding.of_numbers();
  if (few_tell ? std::ranges::count_if(values, is_formatted) >= kFewestRows
               : FindCommon(values, is_formatted) != nullptr) {
    return {&*std::ranges::find_if(values, is_formatted), "in plain digits"};
  }
  if (encoding.ignores_zeros() || encoding.padded_digits() > 0 || HoldsNumbers(encoding)) return {};
  if (encoding.spelling() == ColumnEncoding::NEVER_PADDED && encoding.longest_padded() == 0) {
    return {FindCommon(values, IsPadded), "without leading zeros"};
  }
  const DistinctValues scored(values);
  // A column whose first night had no zeros has learnt the short numbers too.
  const bool was_padded = encoding.spelling() == ColumnEncoding::ZERO_PADDED &&
                          (encoding.written_digits() > 0 || !encoding.settled());
  if (!was_padded || scored.has_padded || scored.lengths.size() < 2 ||
      HasPlainLength(*scored.lengths.begin(), encoding) ||
      std::ranges::count_if(values, IsWhole) < kFewestRows) {
    return {};
  }
  const auto is_shortest = [&](const std::string& text) {
    return IsWhole(text) && text.size() == *scored.lengths.begin();
  };
  return {&*std::ranges::find_if(values, is_shortest),
          "with leading zeros. Read and save it as text"};
}

Respelt FindRespelt(Values values, const ColumnEncoding& encoding) {
  if (encoding.type() == ColumnEncoding::FLAG && encoding.declared()) {
    const bool has_flags = std::ranges::any_of(values, &std::optional<bool>::has_value, ParseFlag);
    if (has_flags || !Varies(values)) return {};
    return {FindCommon(values, std::not_fn(IsMissingNumber)), "as true or false"};
  }
  const auto is_other_date = [&](const std::string& text) {
    return IsDateInOtherLayout(text, encoding.date_layouts());
  };
  if (const std::string* date = FindCommon(values, is_other_date))
    return {date, "in another spelling"};
  if (LearntPlainDigits(encoding)) return FindRespeltDigits(values, encoding);
  if (encoding.spelling() == ColumnEncoding::UUID) {
    return {FindCommon(values, IsOtherUuid), "as UUIDs in lower case with dashes"};
  }
  if (encoding.has_capital_uuids()) {
    const auto is_other = [&](const std::string& text) {
      return RespellAsLearnt(text, encoding).has_value();
    };
    return {FindCommon(values, is_other), "as UUIDs in capitals with dashes"};
  }
  if (encoding.spelling() == ColumnEncoding::BYTES) {
    // Up to 0.5.0, Parquet's 128-bit integers were learnt as bytes, and CSV has their digits.
    const bool had_int128 =
        !encoding.reads_int128() && encoding.uuids() == ColumnEncoding::RAW_UUIDS;
    const auto is_other = [&](const std::string& text) {
      return IsEscaped(text) || (had_int128 && IsWhole(text));
    };
    return {FindCommon(values, is_other), "as the bytes themselves. Use Parquet"};
  }
  if (encoding.spelling() == ColumnEncoding::UTF8 &&
      std::ranges::none_of(values, IsUtf8BeyondAscii) &&
      std::ranges::count_if(values, std::not_fn(IsUtf8)) >= kFewestRows) {
    return {&*std::ranges::find_if_not(values, IsUtf8), "in UTF-8. Save the file so"};
  }
  if (encoding.time_shapes().empty() || !KnowsItsTexts(encoding)) return {};
  const auto is_other = [&](const std::string& text) { return HasOtherShape(text, encoding); };
  const int64_t others = std::ranges::count_if(values, is_other);
  const int64_t shaped = std::ranges::count_if(values, HasShape);
  // Writers agree on some times, such as whole seconds, so a fifth in another shape is enough.
  if (others == 0 || (others < shaped && (others < kFewestRows || 5 * others < shaped))) return {};
  return {&*std::ranges::find_if(values, is_other), "in another spelling"};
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

bool IsPadded(const std::string& text) {
  return text[0] == '0' && absl::ascii_isdigit(text[1]) && IsWhole(text);
}

void SettleZeros(Values values, bool may_be_codes, pb::ColumnEncoding& encoding) {
  if (encoding.has_numbers()) return;
  const DistinctValues distinct(values);
  encoding.set_has_numbers(!distinct.numbers.empty());
  if (!may_be_codes || !encoding.reads_literals() || !distinct.are_codes()) return;
  std::set<std::string_view> bare;
  for (const std::string_view number : distinct.numbers) bare.insert(WithoutLeadingZeros(number));
  encoding.set_ignores_zeros(bare.size() == distinct.numbers.size());
  const size_t width = *distinct.lengths.begin();
  if (distinct.has_padded && distinct.lengths.size() == 1 && width <= kMostPaddedDigits) {
    encoding.set_padded_digits(width);
  }
}

void NoteRewrites(Values values, pb::ColumnEncoding& encoding) {
  if (HoldsTexts(encoding)) {
    for (const std::string& text : ValuesOrItems(values, encoding)) {
      if (text.size() > encoding.longest_padded() && IsPadded(text))
        encoding.set_longest_padded(text.size());
    }
  }
  ColumnEncoding literal = encoding;
  literal.set_reads_literals(true);
  ColumnEncoding plain = encoding;
  plain.clear_reads_literals();
  plain.clear_of_numbers();
  // What an earlier night has learnt from literals stays in the model.
  encoding.set_has_literals((encoding.reads_literals() && encoding.has_literals()) ||
                            ReadDifferently(values, plain, literal));
  if (!encoding.keeps_fractions() || encoding.has_kept_fractions()) return;
  ColumnEncoding respelt = literal;
  respelt.clear_keeps_fractions();
  encoding.set_has_kept_fractions(ReadDifferently(values, respelt, literal));
}

std::vector<std::string> ValuesOrItems(Values values, const pb::ColumnEncoding& encoding) {
  if (encoding.type() != ColumnEncoding::LIST) return {values.begin(), values.end()};
  const ColumnEncoder encoder("", encoding);
  std::vector<std::string> items;
  for (const std::string& list : values) {
    encoder.VisitItems(list, [&](std::string_view item) { items.emplace_back(item); });
  }
  return items;
}

void NoteSpelling(Values values, pb::ColumnEncoding& encoding) {
  constexpr int kMostShapes = 64;
  // A title may happen to be True, which says nothing about the other titles.
  const bool has_shapes = 5 * std::ranges::count_if(values, HasShape) >=
                          std::ranges::count_if(values, std::not_fn(IsMissingNumber));
  for (const std::string& text : has_shapes ? values : Values()) {
    const std::string shape = ShapeOfText(text);
    if (!shape.empty() && encoding.time_shapes_size() < kMostShapes &&
        std::ranges::count(encoding.time_shapes(), shape) == 0) {
      encoding.add_time_shapes(shape);
    }
  }
  if (std::ranges::all_of(values, IsMissingNumber)) return;
  const auto is_capital_uuid = [](const std::string& text) {
    return IsUuid(absl::AsciiStrToLower(text)) && std::ranges::none_of(text, absl::ascii_islower);
  };
  encoding.set_has_capital_uuids(std::ranges::any_of(values, IsOtherUuid) &&
                                 AreAllBarPlaceholders(values, is_capital_uuid, IsUuid));
  const int64_t strays = std::ranges::count_if(values, std::not_fn(IsUtf8));
  const bool utf8 =
      strays < std::min(kFewestRows, std::ranges::count_if(values, IsUtf8BeyondAscii));
  encoding.set_spelling(utf8 ? ColumnEncoding::UTF8 : ColumnEncoding::ANY);
  if (FindCommon(values, std::not_fn(IsUtf8)) != nullptr) {
    return encoding.set_spelling(ColumnEncoding::BYTES);
  }
  if (AreAllBarPlaceholders(values, IsUuid, IsOtherUuid)) {
    return encoding.set_spelling(ColumnEncoding::UUID);
  }
  const auto is_other_number = [](const std::string& text) {
    return IsFormatted(text) || ParseNumber(text, DBL_MAX);
  };
  if (!AreAllBarPlaceholders(values, IsWhole, is_other_number) ||
      !CheckIdsAreWhole(values, "").ok())
    return;
  const DistinctValues distinct(values);
  encoding.set_spelling(ColumnEncoding::WHOLE_NUMBERS);
  if (distinct.has_padded && distinct.lengths.size() == 1) {
    encoding.set_spelling(ColumnEncoding::ZERO_PADDED);
  } else if (!distinct.has_padded && distinct.lengths.size() > 1) {
    encoding.set_spelling(ColumnEncoding::NEVER_PADDED);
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

absl::Status CheckPointsAreDecimal(Values column, const pb::ColumnEncoding& encoding) {
  if (!HoldsNumbers(encoding)) return absl::OkStatus();
  const std::vector<std::string> values = ValuesOrItems(column, encoding);
  const auto grouped = std::ranges::find_if(values, MayGroupByPoints);
  if (grouped == values.end() ||
      FindComma(values, ColumnEncoding::UNCLEAR) != ColumnEncoding::DECIMAL) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(GroupedByPointsFault(encoding.source(), *grouped));
}

bool HasOnlyDecimalPoints(Values values) {
  const auto has_decimal_point = [](const std::string& text) {
    return text.find('.') != text.npos && !MayGroupByPoints(text) && ParseNumber(text, DBL_MAX);
  };
  return std::ranges::any_of(values, has_decimal_point) &&
         FindComma(values, ColumnEncoding::UNCLEAR) != ColumnEncoding::DECIMAL;
}

std::vector<std::string> FindOddSpellings(Values column, const pb::ColumnEncoding& encoding) {
  if (!encoding.has_date_layouts() || !HasLearntSpelling(encoding) ||
      std::ssize(column) >= 5 * kFewestRows)
    return {};
  std::vector<std::string> values = ValuesOrItems(column, encoding);
  std::erase_if(values, [&](const std::string& text) { return !MayBeRespelt(text, encoding); });
  return values;
}

OtherReadings FindOtherReadings(Values column, const pb::ColumnEncoding& encoding) {
  if (!HoldsTexts(encoding) || encoding.passing() || encoding.added()) return {};
  const std::vector<std::string> values = ValuesOrItems(column, encoding);
  OtherReadings readings;
  if (LearntPlainDigits(encoding) && Varies(values) &&
      2 * std::ranges::count_if(values, &std::optional<std::string>::has_value, ThousandsOf) >
          std::ssize(values)) {
    for (const std::string& text : values) {
      if (const auto thousands = ThousandsOf(text)) readings.emplace(text, *thousands);
    }
    return readings;
  }
  const size_t width = encoding.longest_padded();
  if (std::ranges::any_of(values, IsPadded)) return {};
  for (const std::string& text : values) {
    if (text.size() < width && IsWhole(text) && IsInDoubt(text, encoding)) {
      readings.emplace(text, std::string(width - text.size(), '0') + text);
    }
  }
  return readings;
}

absl::Status CheckSpelling(Values column, const pb::ColumnEncoding& encoding) {
  if (encoding.passing()) return absl::OkStatus();
  const std::string& name = encoding.source();
  const std::vector<std::string> values = ValuesOrItems(column, encoding);
  // Ids that were floats in training too must still score.
  const bool lists_ids = encoding.type() == ColumnEncoding::LIST && KnowsItsTexts(encoding) &&
                         encoding.has_long_ids() && !encoding.fits_floats();
  if (lists_ids || (HasWholeSpelling(encoding) && encoding.reads_literals())) {
    NJ_RETURN_IF_ERROR(CheckIdsAreWhole(values, name));
  } else if (HasWholeSpelling(encoding) && FindRoundedToFloat(values) == nullptr) {
    // Release 0.2.0 could learn some ids that had been rounded, and must still score them.
    NJ_RETURN_IF_ERROR(RefuseRounded(name, FindCommon(values, IsRounded)));
  }
  const auto [example, learnt] = FindRespelt(values, encoding);
  if (example == nullptr) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat("the column ", Excerpt(name), " has values like ",
                                                 Excerpt(*example), ", but the model learnt it ",
                                                 learnt));
}

}  // namespace nightjar
