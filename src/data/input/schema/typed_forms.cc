#include "data/input/schema/typed_forms.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/released_spellings.h"
#include "data/input/encode/values.h"
#include "data/input/schema/spelling.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;
using Form = ColumnEncoding::Form;
using RowsOfTexts = std::map<std::string, size_t>;

// A spelling that only one row has is a slip, and settles nothing.
bool Recurs(size_t rows) { return rows > 1; }

RowsOfTexts CountRows(std::span<const std::string> values) {
  RowsOfTexts texts;
  for (const std::string& text : values) {
    if (!IsMissingNumber(text)) ++texts[text];
  }
  return texts;
}

std::optional<Feature> FeatureOf(const ColumnEncoder& encoder, std::string_view text) {
  return encoder.type() == ColumnEncoding::LIST ? encoder.EncodeItem(text) : encoder.Encode(text);
}

constexpr std::string_view kDate = "0000-00-00";

// A 0 in `shape` stands for any digit.
bool TakeShape(std::string_view& text, std::string_view shape) {
  const auto fits = [](char given, char wanted) {
    return wanted == '0' ? absl::ascii_isdigit(given) : given == wanted;
  };
  if (!std::ranges::equal(text.substr(0, shape.size()), shape, fits)) return false;
  text.remove_prefix(shape.size());
  return true;
}

// SpellWord gives a time three, six or nine decimals, and no more than it needs.
bool IsSpeltTime(std::string_view time, std::string_view shape) {
  TakePrefix(shape, "0000-00-00 ");
  if (!TakePrefix(shape, "00:00:00")) return false;
  return shape.empty() || ((shape == ".000" || shape == ".000000" || shape == ".000000000") &&
                           !time.ends_with("000"));
}

bool FitsHalf(double number) {
  const auto size = static_cast<float>(std::abs(number));
  if (size == 0 || size > 65504) return size == 0;
  const float units = std::ldexp(size, 10 - std::max(std::ilogb(size), -14));
  return units == std::trunc(units);
}

// As a DECIMAL is spelt.
bool IsPlainDecimal(std::string_view text) {
  TakePrefix(text, "-");
  const size_t point = text.find('.');
  return point != text.npos && point > 0 && (point == 1 || text[0] != '0') &&
         text.find_first_not_of("0123456789.") == text.npos;
}

// Sets `has_written_numbers` if the sample has numbers, such as $5 or 4.10, whose typed values
// would get other features.
void CompareWithTypedNumbers(const RowsOfTexts& texts, ColumnEncoding& encoding) {
  const ColumnEncoder encoder("", encoding);
  size_t written = 0;
  size_t decimals = 0;
  for (const auto& [text, rows] : texts) {
    std::optional<std::string> typed = RetypeNumber(text);
    if (!typed) continue;
    if (std::ranges::all_of(*typed, absl::ascii_isdigit) &&
        typed->size() < encoding.written_digits()) {
      typed->insert(0, encoding.written_digits() - typed->size(), '0');
    }
    if (FeatureOf(encoder, *typed) == FeatureOf(encoder, text)) continue;
    written += rows;
    if (IsPlainDecimal(text)) decimals += rows;
  }
  encoding.set_has_written_numbers(Recurs(written));
  encoding.set_has_exact_decimals(Recurs(written) && !Recurs(written - decimals));
}

// Returns the form of the sample's numbers, if it has any.
std::optional<Form> SettleNumbers(const RowsOfTexts& texts, ColumnEncoding& encoding) {
  size_t numbers = 0;
  size_t words = 0;
  size_t fractions = 0;
  size_t long_fractions = 0;
  size_t longest_padded = 0;
  bool fits_halves = true;
  std::optional<bool> fits_floats;
  for (const auto& [text, rows] : texts) {
    const std::optional<std::string> typed = RetypeNumber(text);
    (typed ? numbers : words) += rows;
    if (!typed) continue;
    if (!IsWhole(*typed)) fractions += rows;
    if (!IsWhole(*typed) && !FitsFloat(*typed)) long_fractions += rows;
    if (IsPadded(text)) longest_padded = std::max(longest_padded, text.size());
    const double size = std::abs(ParseNumber(*typed, 1e30).value_or(0));
    fits_halves &= FitsHalf(size);
    if (size > kLargestFloatId)
      fits_floats = fits_floats.value_or(true) && size == static_cast<float>(size);
  }
  CompareWithTypedNumbers(texts, encoding);
  if (encoding.has_written_numbers() && longest_padded <= kMostPaddedDigits) {
    encoding.set_written_digits(longest_padded);  // Perhaps all have one width, as postcodes do.
    CompareWithTypedNumbers(texts, encoding);
  }
  if (numbers == 0) return std::nullopt;
  encoding.set_exceeds_halves(!fits_halves);
  encoding.set_has_long_ids(fractions == 0 && fits_floats.has_value());
  if (fits_floats) encoding.set_fits_floats(*fits_floats);
  if (fractions == 0) return Recurs(words) ? ColumnEncoding::OTHER : ColumnEncoding::INTEGERS;
  return Recurs(long_fractions) ? ColumnEncoding::LONG_DECIMALS : ColumnEncoding::SHORT_DECIMALS;
}

// The one form of the sample's booleans, dates or times, or OTHER if it has several.
std::optional<Form> FormOfShapes(const RowsOfTexts& texts, bool counts_slips) {
  std::map<Form, size_t> forms;
  for (const auto& [text, rows] : texts) {
    if (!ShapeOfText(text).empty()) forms[FormOfText(text)] += rows;
  }
  std::erase_if(forms, [&](const auto& form) { return !counts_slips && !Recurs(form.second); });
  if (forms.empty()) return std::nullopt;
  return forms.size() == 1 ? forms.begin()->first : ColumnEncoding::OTHER;
}

ColumnEncoding::Uuids FormOfUuid(std::string_view text) {
  constexpr size_t kBytes = 16;
  if (text.size() == kBytes && !IsUtf8(std::string(text))) return ColumnEncoding::RAW_UUIDS;
  if (static_cast<size_t>(std::ranges::count_if(text, absl::ascii_isxdigit)) != 2 * kBytes ||
      text.find_first_not_of("0123456789abcdefABCDEF-{}") != text.npos) {
    return ColumnEncoding::NO_UUIDS;
  }
  return IsUuid(std::string(text)) ? ColumnEncoding::USUAL_UUIDS : ColumnEncoding::WRITTEN_UUIDS;
}

// One column may have both cases, as phones differ. A typed UUID does not say which was its own.
void SettleUuids(const RowsOfTexts& texts, ColumnEncoding& encoding) {
  std::array<size_t, ColumnEncoding::Uuids_ARRAYSIZE> counts{};
  for (const auto& [text, rows] : texts) counts[FormOfUuid(text)] += rows;
  if (counts[ColumnEncoding::USUAL_UUIDS] > 0) encoding.set_uuids(ColumnEncoding::USUAL_UUIDS);
  for (const auto other : {ColumnEncoding::WRITTEN_UUIDS, ColumnEncoding::RAW_UUIDS}) {
    if (Recurs(counts[other])) encoding.set_uuids(other);
  }
}

// Whether a release up to 0.3.0 gave it only whole numbers, and spelt typed ones rightly.
bool TookIntegers(const ColumnEncoding& encoding) {
  return !encoding.keeps_fractions() && !encoding.untyped() &&
         (encoding.spelling() == ColumnEncoding::NEVER_PADDED ||
          (HasWholeSpelling(encoding) && encoding.ignores_zeros()));
}

void Settle(std::span<const std::string> values, ColumnEncoding& encoding) {
  const RowsOfTexts texts = CountRows(values);
  if (texts.empty()) return;
  encoding.set_settled(texts.size() > 1 && !encoding.untyped());
  const std::optional<Form> numbers = SettleNumbers(texts, encoding);
  const std::optional<Form> shapes = FormOfShapes(texts, /*counts_slips=*/false);
  encoding.set_form(shapes    ? *shapes
                    : numbers ? *numbers
                              : FormOfShapes(texts, true).value_or(ColumnEncoding::OTHER));
  SettleUuids(texts, encoding);
  std::array<bool, 2> has_truth{};
  for (const auto& [text, rows] : texts) {
    if (const std::optional<bool> truth = ParseFlag(text)) has_truth[*truth ? 1 : 0] = true;
    if (YearDigits(text) == 4 && text[0] == '0') encoding.set_pads_years(true);
  }
  // A program may hold no and yes as 0 and 1, which the model has never seen.
  if (!numbers && has_truth[0] && has_truth[1]) encoding.set_has_written_numbers(true);
}

// Polars and NumPy write a float's NaN as a word, which a category may learn apart from its empty
// value. pandas holds both as NaN, so the commoner of the two decides.
void SettleNan(std::span<const std::string> values, ColumnEncoding& encoding) {
  const auto is_number = [](const std::string& text) {
    return !text.empty() && RetypeNumber(text);
  };
  if (encoding.type() != ColumnEncoding::CATEGORY || std::ranges::none_of(values, is_number))
    return;
  const ColumnEncoder encoder("", encoding);
  for (const char* word : {"NaN", "nan"}) {
    const auto rows = static_cast<size_t>(std::ranges::count(values, word));
    const auto empties = static_cast<size_t>(std::ranges::count(values, ""));
    if (!Recurs(rows) || rows <= empties || encoder.Encode(word) == encoder.Encode("")) continue;
    return encoding.set_nan_text(word);
  }
}

}  // namespace

std::string ShapeOfText(std::string_view text) {
  for (const auto& words : kTruthWords) {
    if (text == words[0] || text == words[1]) return std::string(words[1]);
  }
  std::string shape;
  // SpellWord pads no year. Day 1-01-01 often stands for no date, and a slip gives the year 909.
  if (TakeShape(text, kDate) || TakeShape(text, "000-00-00") || TakePrefix(text, "1-01-01")) {
    shape = kDate;
    if (text.empty()) return shape;
    shape += text[0];
    if (!TakePrefix(text, " ") && !TakePrefix(text, "T")) return "";
  }
  if (!TakeShape(text, "00:00")) return "";
  shape += TakeShape(text, ":00") ? "00:00:00" : "00:00";
  if (TakePrefix(text, ".")) shape += '.';
  while (TakeShape(text, "0")) shape += '0';
  return shape + (text.empty() ? "" : text == "Z" ? "Z" : "+");
}

Form FormOfText(std::string_view text) {
  const std::string shape = ShapeOfText(text);
  for (int form = ColumnEncoding::LOWER_TRUTH; const auto& words : kTruthWords) {
    if (shape == words[1]) return static_cast<Form>(form);
    ++form;
  }
  if (shape == kDate) return ColumnEncoding::DATES;
  return IsSpeltTime(text, shape) ? ColumnEncoding::TIMES : ColumnEncoding::OTHER;
}

void SettleTypedValues(std::span<const std::string> values, pb::ColumnEncoding& encoding) {
  UpgradeSpellings(encoding);
  if (!encoding.settled() && TookIntegers(encoding)) {
    encoding.set_settled(true);
    encoding.set_form(ColumnEncoding::INTEGERS);
  }
  if (!encoding.settled()) {
    Settle(values, encoding);
    if (encoding.settled()) SettleNan(values, encoding);
  }
  // Once the files leave such values empty, a typed NaN must not keep a weight that goes stale.
  if (std::ranges::count(values, "") > std::ranges::count(values, encoding.nan_text())) {
    encoding.clear_nan_text();
  }
}

void NoteDoubts(std::span<const std::string> values, pb::ColumnEncoding& encoding) {
  if (!encoding.settled() || encoding.kind() != ColumnEncoding::UNSTATED) return;
  const ColumnEncoder encoder("", encoding);
  // The rows that spell a number otherwise, and those that spell it as the typed number is read.
  std::map<std::string, std::array<size_t, 2>> rows;
  for (const auto& [text, count] : CountRows(values)) {
    const std::optional<std::string> typed = RetypeNumber(text);
    if (!typed) continue;
    if (const auto usual = IsSpeltAsTyped(text, *typed, encoder)) rows[*typed][*usual] += count;
  }
  std::vector<std::string> doubts;
  for (const auto& [typed, counts] : rows) {
    // One 01 among many rows of 1 is a slip, which must not stop the calls that pass 1.
    const auto [other, usual] = counts;
    if (Recurs(other) || (other > 0 && !Recurs(usual))) doubts.push_back(DoubtOfNumber(typed));
  }
  AddDoubts(std::move(doubts), encoding);
}

}  // namespace nightjar
