#include "data/input/schema/typed_forms.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/values.h"
#include "data/input/schema/spelling.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;
using Form = ColumnEncoding::Form;
using DistinctTexts = absl::flat_hash_set<std::string_view>;
using RowsOfTexts = absl::flat_hash_map<std::string_view, size_t>;

bool IsDecimalForm(Form form) { return form >= ColumnEncoding::SHORT_DECIMALS; }

// A 0 in `shape` stands for any digit.
bool TakeShape(std::string_view& text, std::string_view shape) {
  const auto fits = [](char given, char wanted) {
    return wanted == '0' ? absl::ascii_isdigit(given) : given == wanted;
  };
  if (!std::ranges::equal(text.substr(0, shape.size()), shape, fits)) return false;
  text.remove_prefix(shape.size());
  return true;
}

constexpr std::string_view kDate = "0000-00-00";

// A date or time in the manner of ISO 8601, with 0 for each digit, and + for any zone but Z. Empty
// for other text.
std::string ShapeOfTime(std::string_view text) {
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

// SpellWord gives a time three, six or nine decimals, and no more than it needs.
bool IsSpeltTime(std::string_view time, std::string_view shape) {
  TakePrefix(shape, "0000-00-00 ");
  if (!TakePrefix(shape, "00:00:00")) return false;
  return shape.empty() || ((shape == ".000" || shape == ".000000" || shape == ".000000000") &&
                           !time.ends_with("000"));
}

Form FormOfText(std::string_view text) {
  for (int form = ColumnEncoding::LOWER_TRUTH; const auto& words : kTruthWords) {
    if (text == words[0] || text == words[1]) return static_cast<Form>(form);
    ++form;
  }
  if (const std::string shape = ShapeOfTime(text); !shape.empty()) {
    if (shape == kDate) return ColumnEncoding::DATES;
    return IsSpeltTime(text, shape) ? ColumnEncoding::TIMES : ColumnEncoding::OTHER;
  }
  const size_t point = text.find('.');
  const std::optional<double> number = point == text.npos ? std::nullopt : ParseNumber(text, 1e15);
  if (!number || *number == std::trunc(*number)) return ColumnEncoding::OTHER;
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  if (SpellWord(std::bit_cast<uint64_t>(*number), {ValueKind::kDouble}, buffer) != text) {
    return ColumnEncoding::PADDED_DECIMALS;
  }
  return FitsFloat(text) ? ColumnEncoding::SHORT_DECIMALS : ColumnEncoding::LONG_DECIMALS;
}

// Whether a text is a rare spelling of a value that nearly all of its rows write as `usual`.
bool IsStrayOf(std::string_view usual, std::string_view text, const RowsOfTexts& rows) {
  constexpr size_t kUsualRowsForEachStray = 20;
  const auto found = rows.find(usual);
  return found != rows.end() && found->second >= kUsualRowsForEachStray * rows.at(text);
}

// A date such as 24-01-01 may be of 2024 as well, so it gives its column no form. But it is also
// how SpellWord writes the year 24.
void NoteYears(const DistinctTexts& distinct, ColumnEncoding& encoding) {
  const bool had_padded = encoding.pads_years();
  bool has_padded = false;
  std::set<Form> short_forms;
  for (const std::string_view text : distinct) {
    const size_t digits = YearDigits(text);
    has_padded |= digits == 4 && text[0] == '0';
    if (digits == 0 || digits >= 4 || text[0] == '0') continue;
    const Form form = FormOfText(std::string(4 - digits, '0').append(text));
    if (form != ColumnEncoding::OTHER) short_forms.insert(form);
  }
  encoding.set_pads_years(has_padded);
  // Padded years that have been learnt must keep their features.
  if (!short_forms.empty() && !had_padded && !has_padded) {
    encoding.set_short_years(*short_forms.begin());
  }
}

// The number that a program would hold for the text, spelt as a typed one is.
std::optional<std::string> RetypeNumber(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isdigit)) {
    return std::string(WithoutLeadingZeros(text));
  }
  const std::optional<double> number = ReadNumber(text, ColumnEncoding::THOUSANDS);
  if (!number) return std::nullopt;
  if (std::abs(*number) > 0x1p53) return std::string(text);
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  return std::string(SpellWord(std::bit_cast<uint64_t>(*number), {ValueKind::kDouble}, buffer));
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

// Whether a program may hold these words as 0 and 1.
bool HasTruths(const DistinctTexts& distinct, const ColumnEncoding& encoding) {
  const auto has = [&](bool truth) {
    return std::ranges::count(distinct, std::optional(truth), ParseFlag) > 0;
  };
  return IsTruthForm(encoding.form()) || (has(false) && has(true));
}

void NoteNumbers(const DistinctTexts& distinct, const RowsOfTexts& rows, ColumnEncoding& encoding) {
  const ColumnEncoder encoder("", encoding);
  const auto feature = [&](std::string_view text) {
    const bool is_item = encoding.type() == ColumnEncoding::LIST;
    return is_item ? encoder.EncodeItem(text) : encoder.Encode(text);
  };
  size_t numbers = 0;
  size_t written = 0;
  size_t exact = 0;
  bool all_stray = true;
  bool all_whole = true;
  bool fits_halves = true;
  std::optional<bool> fits_floats;
  for (const std::string_view text : distinct) {
    const std::optional<std::string> typed = RetypeNumber(text);
    if (!typed) continue;
    ++numbers;
    // Without literals, the form deals with 7.10.
    const bool has_form = !encoding.reads_literals() && IsDecimalForm(FormOfText(text));
    if (!has_form && feature(*typed) != feature(text)) {
      ++written;
      all_stray &= IsStrayOf(*typed, text, rows);
      if (IsPlainDecimal(text)) ++exact;
    }
    const double size = std::abs(ParseNumber(*typed, 1e30).value_or(0));
    all_whole &= IsWhole(*typed);
    fits_halves &= FitsHalf(size);
    if (size > kLargestFloatId)
      fits_floats = fits_floats.value_or(true) && size == static_cast<float>(size);
  }
  if (numbers > 0) {
    encoding.set_has_numbers(true);
    encoding.set_exceeds_halves(!fits_halves);
    encoding.set_has_long_ids(all_whole && (fits_floats.has_value() || encoding.has_long_ids()));
  }
  const bool has_truths = !encoding.has_numbers() && HasTruths(distinct, encoding);
  // A stray 007 is another value than 7. But a tenth of all postcodes begin with a zero.
  encoding.set_has_written_numbers(KnowsItsTexts(encoding) &&
                                   ((20 * written > numbers && !all_stray) || has_truths));
  encoding.set_has_exact_decimals(exact > 0 && 20 * (written - exact) <= numbers);
  // A night without long ids says nothing against the earlier ones.
  if (fits_floats) encoding.set_fits_floats(*fits_floats);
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
void NoteUuids(const DistinctTexts& distinct, ColumnEncoding& encoding) {
  std::array<size_t, ColumnEncoding::Uuids_ARRAYSIZE> counts{};
  for (const std::string_view text : distinct) ++counts[FormOfUuid(text)];
  const size_t uuids = distinct.size() - counts[ColumnEncoding::NO_UUIDS];
  if (uuids == 0) return;
  encoding.set_uuids(ColumnEncoding::USUAL_UUIDS);
  for (const auto other : {ColumnEncoding::WRITTEN_UUIDS, ColumnEncoding::RAW_UUIDS}) {
    if (20 * counts[other] > uuids) encoding.set_uuids(other);
  }
}

std::vector<std::string> ItemsOfLists(std::span<const std::string> lists,
                                      const ColumnEncoding& encoding) {
  const ColumnEncoder encoder("", encoding);
  std::vector<std::string> items;
  for (const std::string& list : lists) {
    encoder.VisitItems(list, [&](std::string_view item) { items.emplace_back(item); });
  }
  return items;
}

// Whether the training files could have had this date or time.
bool IsLearntTime(std::string_view text, const std::string& shape, const ColumnEncoding& encoding) {
  if (FormOfText(text) == encoding.form() && encoding.form() != ColumnEncoding::OTHER) return true;
  const auto& shapes = encoding.time_shapes();
  // A writer that leaves out the decimals of a whole second never writes them as zeros.
  const size_t point = text.find('.');
  const bool has_zeros = point != text.npos && text.find_first_not_of('0', point + 1) == text.npos;
  if (has_zeros && encoding.form() == ColumnEncoding::TIMES &&
      std::ranges::count(shapes, shape.substr(0, shape.find('.'))) > 0) {
    return false;
  }
  return std::ranges::count(shapes, shape) > 0;
}

// Writers agree on some times, such as whole seconds, so a fifth in another shape is enough.
absl::Status CheckTimes(std::span<const std::string> values, const ColumnEncoding& encoding) {
  constexpr size_t kFewestRows = 10;
  const std::string* example = nullptr;
  size_t times = 0;
  size_t others = 0;
  for (const std::string& text : values) {
    const std::string shape = ShapeOfTime(text);
    if (shape.empty()) continue;
    ++times;
    if (!IsLearntTime(text, shape, encoding) && others++ == 0) example = &text;
  }
  const bool is_common = others == times || (others >= kFewestRows && 5 * others >= times);
  return example != nullptr && is_common ? CannotSpell(encoding, *example) : absl::OkStatus();
}

}  // namespace

void NoteForm(std::span<const std::string> values, pb::ColumnEncoding& encoding) {
  constexpr size_t kMostShapes = 64;
  RowsOfTexts rows_of_texts;
  for (const std::string& text : values) ++rows_of_texts[text];
  DistinctTexts distinct;
  std::set<Form> forms;
  std::set<std::string> shapes;
  size_t in_forms = 0;
  size_t rows = 0;
  size_t rows_in_forms = 0;
  for (const std::string& text : values) {
    if (IsMissingNumber(text)) continue;
    const bool is_new = distinct.insert(text).second;
    SpellingBuffer buffer;  // NOLINT(*-member-init)
    const Form form = FormOfText(encoding.reads_literals() ? RespellNumber(text, buffer) : text);
    const std::string shape = ShapeOfTime(text);
    ++rows;
    if (form == ColumnEncoding::OTHER && shape.empty()) continue;
    // A placeholder such as 0.00 may fill most rows, and says nothing about other numbers.
    if (!IsDecimalForm(form)) ++rows_in_forms;
    if (!is_new) continue;
    forms.insert(form);
    if (!shape.empty() && shapes.size() < kMostShapes) shapes.insert(shape);
    ++in_forms;
  }
  if (distinct.empty()) return;
  // A title may happen to be True, so a fifth of the different values or of the rows must have the
  // form.
  const bool is_common = 5 * in_forms >= distinct.size() || 5 * rows_in_forms >= rows;
  const bool has_one =
      !forms.empty() && is_common && (forms.size() == 1 || IsDecimalForm(*forms.begin()));
  encoding.set_form(has_one ? *forms.rbegin() : ColumnEncoding::OTHER);
  encoding.clear_time_shapes();
  if (is_common) encoding.mutable_time_shapes()->Add(shapes.begin(), shapes.end());
  NoteYears(distinct, encoding);
  NoteNumbers(distinct, rows_of_texts, encoding);
  NoteUuids(distinct, encoding);
}

void NoteFormOfItems(std::span<const std::string> lists, pb::ColumnEncoding& encoding) {
  NoteForm(ItemsOfLists(lists, encoding), encoding);
}

absl::Status CheckForm(std::span<const std::string> values, const pb::ColumnEncoding& encoding) {
  if (!KnowsItsTexts(encoding)) return absl::OkStatus();
  if (encoding.type() == ColumnEncoding::LIST) {
    const std::vector<std::string> items = ItemsOfLists(values, encoding);
    // Ids that were floats in training too must still score.
    if (encoding.has_long_ids() && !encoding.fits_floats())
      NJ_RETURN_IF_ERROR(CheckIdsAreWhole(items, encoding.source()));
    return encoding.time_shapes().empty() ? absl::OkStatus() : CheckTimes(items, encoding);
  }
  if (encoding.type() != ColumnEncoding::CATEGORY) return absl::OkStatus();
  if (!encoding.time_shapes().empty()) return CheckTimes(values, encoding);
  if (!IsTruthForm(encoding.form())) return absl::OkStatus();
  const auto other = std::ranges::find_if(values, IsTruthForm, FormOfText);
  if (other == values.end() || std::ranges::count(values, encoding.form(), FormOfText) > 0) {
    return absl::OkStatus();
  }
  return CannotSpell(encoding, *other);
}

bool HasLiterals(std::span<const std::string> values, pb::ColumnEncoding encoding) {
  pb::ColumnEncoding without = encoding;
  without.clear_reads_literals();
  without.clear_of_numbers();
  const ColumnEncoder plain("", without);
  encoding.set_reads_literals(true);
  const ColumnEncoder literal("", encoding);
  return std::ranges::any_of(values, [&](const std::string& text) {
    if (plain.Encode(text) != literal.Encode(text)) return true;
    if (encoding.type() != ColumnEncoding::LIST) return false;
    std::array<Rows, 2> items;
    plain.AppendItems(text, items[0]);
    literal.AppendItems(text, items[1]);
    return items[0].features != items[1].features;
  });
}

}  // namespace nightjar
