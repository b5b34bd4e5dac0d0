#include "data/input/encode/learnt_spelling.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>

#include "data/input/encode/other_spellings.h"
#include "data/input/encode/released_spellings.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

absl::Status CannotSpell(
    const ColumnEncoding& encoding, std::string_view text,
    const char* reason = "but the model learnt such values in another spelling") {
  return absl::InvalidArgumentError("the column " + Excerpt(encoding.source()) + " has the value " +
                                    Excerpt(text) + ", " + reason +
                                    ". Give them as the training files' text");
}

absl::Status CannotSpellNumber(const ColumnEncoding& encoding, std::string_view typed) {
  if (encoding.kind() == ColumnEncoding::TEXTS) {
    return CannotSpell(encoding, typed, "a typed number, but its values were declared to be text");
  }
  return absl::InvalidArgumentError(absl::StrCat(
      CannotSpell(encoding, typed).message(), ". If 4.10 is 4.1 there and 007 is 7, train with ",
      encoding.type() == ColumnEncoding::LIST ? "--list and " : "", "--categorical ",
      Excerpt(encoding.source() + ":number")));
}

bool TakesNoNumbers(const ColumnEncoding& encoding) {
  return encoding.kind() == ColumnEncoding::TEXTS || encoding.has_written_numbers();
}

absl::StatusOr<std::string_view> SpellUnlessInDoubt(std::string_view typed,
                                                    const ColumnEncoding& encoding) {
  const std::string* listed = ListedTextOf(typed, encoding);
  if (IsInDoubt(typed, encoding) || (listed != nullptr && listed->empty())) {
    return CannotSpellNumber(encoding, typed);
  }
  return listed == nullptr ? typed : std::string_view(*listed);
}

// A typed 1.234 is surely a fraction. Where that text would be in doubt, it is spelt 1.2340.
std::string_view SpellFraction(std::string_view text, const ColumnEncoding& encoding,
                               SpellingBuffer& buffer) {
  if (!HasDecimalCommas(encoding) || !MayGroupByPoints(text)) return text;
  const std::string longer = std::string(text) + '0';
  return {buffer.data(), longer.copy(buffer.data(), buffer.size())};
}

absl::StatusOr<std::string_view> SpellTruth(bool truth, const ColumnEncoding& encoding) {
  if (HoldsIntegers(encoding)) return truth ? "1" : "0";
  if (IsTruthForm(encoding.form())) {
    return kTruthWords[encoding.form() - ColumnEncoding::LOWER_TRUTH][truth ? 1 : 0];
  }
  // Earlier releases had booleans as a category only from text, such as pandas writes.
  const std::string_view text = truth ? "True" : "False";
  if (KnowsItsTexts(encoding)) return CannotSpell(encoding, text);
  return text;
}

absl::StatusOr<std::string_view> SpellMoment(uint64_t word, FieldType type,
                                             const ColumnEncoding& encoding,
                                             SpellingBuffer& buffer) {
  constexpr int64_t kSecondsInDay = 86'400;
  auto ticks = static_cast<int64_t>(word);
  if (encoding.form() == ColumnEncoding::TIMES && type.kind == ValueKind::kDate) {
    ticks *= kSecondsInDay;
    type = {.kind = ValueKind::kTimestamp, .ticks_per_second = 1};
  } else if (encoding.form() == ColumnEncoding::DATES && type.kind == ValueKind::kTimestamp &&
             ticks % (kSecondsInDay * type.ticks_per_second) == 0) {
    ticks /= kSecondsInDay * type.ticks_per_second;
    type = {ValueKind::kDate};
  }
  std::string_view text = SpellWord(ticks, type, buffer);
  const size_t digits = YearDigits(text);
  const bool has_short_year = digits > 0 && digits < 4;
  if (encoding.pads_years() && has_short_year) {
    const std::string padded = std::string(4 - digits, '0').append(text);
    text = {buffer.data(), padded.copy(buffer.data(), buffer.size())};
  }
  const auto form = type.kind == ValueKind::kDate ? ColumnEncoding::DATES : ColumnEncoding::TIMES;
  // A sample's 24-01-31 does not show that it was a date, as it is in Parquet.
  if (form == encoding.form() || !KnowsItsTexts(encoding) || has_short_year) return text;
  return CannotSpell(encoding, text);
}

absl::StatusOr<std::string_view> SpellFloating(uint64_t word, FieldType type,
                                               const ColumnEncoding& encoding,
                                               SpellingBuffer& buffer) {
  const auto number = std::bit_cast<double>(word);
  const bool is_float = type.kind == ValueKind::kFloat;
  const std::string_view text = SpellWord(word, type, buffer);
  // Release 0.2.0 could learn ids that floats had rounded, and must still score them.
  if ((encoding.reads_literals() || KnowsItsTexts(encoding)) && IsRoundedId(word, type, encoding)) {
    return CannotSpell(encoding, text, "an id that has lost digits as a float");
  }
  if (number == std::trunc(number)) return SpellWholeAsLearnt(text, encoding, buffer);
  if (encoding.form() == ColumnEncoding::LONG_DECIMALS && is_float)
    return CannotSpell(encoding, text);
  if (HoldsNumbers(encoding)) return SpellFraction(text, encoding, buffer);
  if (TakesNoNumbers(encoding) ||
      (encoding.form() == ColumnEncoding::PADDED_DECIMALS && !encoding.reads_literals())) {
    return CannotSpellNumber(encoding, text);
  }
  if (RespellsFractions(encoding)) return SpellUnlessInDoubt(text, encoding);
  const bool was_widened = encoding.form() == ColumnEncoding::SHORT_DECIMALS && !FitsFloat(text) &&
                           number == static_cast<float>(number);
  const std::string_view typed = was_widened ? SpellWord(word, {ValueKind::kFloat}, buffer) : text;
  return SpellUnlessInDoubt(typed, encoding);
}

}  // namespace

std::string ShapeOfNumber(std::string_view typed) {
  std::string shape(typed);
  std::ranges::replace_if(shape, absl::ascii_isdigit, '#');
  return shape;
}

std::string DoubtOfNumber(std::string_view typed) {
  return DoubtOfHash(ShapeOfNumber(typed), HashText(0, typed));
}

std::string DoubtOfHash(std::string_view shape, uint64_t hash) {
  return absl::StrCat(std::string(shape), " ", absl::Hex(hash));
}

void AddDoubts(std::vector<std::string> doubts, pb::ColumnEncoding& encoding) {
  constexpr size_t kMostOfOneShape = 8;
  doubts.insert(doubts.end(), encoding.doubted_numbers().begin(), encoding.doubted_numbers().end());
  std::map<std::string, std::set<std::string>> shapes;
  for (const std::string& doubt : doubts) shapes[doubt.substr(0, doubt.find(' '))].insert(doubt);
  std::set<std::string> doubted;
  for (auto& [shape, numbers] : shapes) {
    if (numbers.size() > kMostOfOneShape || numbers.contains(shape)) numbers = {shape};
    doubted.merge(numbers);
  }
  encoding.mutable_doubted_numbers()->Assign(doubted.begin(), doubted.end());
}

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

std::optional<bool> IsSpeltAsTyped(std::string_view text, std::string_view typed,
                                   const ColumnEncoder& encoder) {
  if (typed.size() > kMostPaddedDigits) return std::nullopt;
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  const auto usual = SpellWholeAsLearnt(typed, encoder.encoding(), buffer);
  if (!usual.ok()) return std::nullopt;
  return encoder.type() == ColumnEncoding::LIST
             ? encoder.EncodeItem(*usual) == encoder.EncodeItem(text)
             : encoder.Encode(*usual) == encoder.Encode(text);
}

bool IsInDoubt(std::string_view typed, const pb::ColumnEncoding& encoding) {
  const auto& doubted = encoding.doubted_numbers();
  if (doubted.empty()) return false;
  const std::string shape = ShapeOfNumber(typed);
  const auto first = std::lower_bound(doubted.begin(), doubted.end(), shape);
  if (first == doubted.end() || !first->starts_with(shape)) return false;
  return *first == shape || std::binary_search(first, doubted.end(), DoubtOfNumber(typed));
}

bool FitsFloat(std::string_view number) {
  constexpr size_t kMostFloatDigits = 9;
  number = number.substr(0, number.find('e'));
  number.remove_prefix(std::min(number.find_first_not_of("-0."), number.size()));
  return static_cast<size_t>(std::ranges::count_if(number, absl::ascii_isdigit)) <=
         kMostFloatDigits;
}

bool IsRoundedId(uint64_t word, FieldType type, const pb::ColumnEncoding& encoding) {
  const bool is_float = type.kind == ValueKind::kFloat;
  const double size = std::abs(std::bit_cast<double>(word));
  if (!(is_float || type.kind == ValueKind::kDouble) ||
      !(HoldsIntegers(encoding) || (encoding.has_long_ids() && KnowsItsTexts(encoding))) ||
      !std::isfinite(size) || size <= (is_float ? kLargestFloatId : 0x1p53)) {
    return false;
  }
  if (size > 0x1p53) return true;
  if (encoding.has_fits_floats()) return !encoding.fits_floats();
  // Among short numbers, a round one such as 1e9 is a limit or a placeholder.
  const double unit = std::pow(10, std::floor(std::log10(size)) - 2);
  return std::fmod(size, unit) != 0 && !std::has_single_bit(static_cast<uint64_t>(size));
}

absl::StatusOr<std::string_view> SpellAsLearnt(uint64_t word, FieldType type,
                                               const pb::ColumnEncoding& encoding,
                                               SpellingBuffer& buffer) {
  using enum ValueKind;
  if (type.kind == kBoolean) return SpellTruth(word != 0, encoding);
  if (type.kind == kSigned || type.kind == kUnsigned) {
    return SpellWholeAsLearnt(SpellWord(word, type, buffer), encoding, buffer);
  }
  const bool is_real = type.kind == kFloat || type.kind == kDouble;
  if (is_real && std::isnan(std::bit_cast<double>(word))) {
    const std::string* listed = ListedTextOf(kListedNan, encoding);
    return std::string_view(listed == nullptr ? encoding.nan_text() : *listed);
  }
  // To a model that compares bytes, 7.0 may or may not be the 7 of the training files.
  if (encoding.verbatim()) {
    return absl::InvalidArgumentError("the column " + Excerpt(encoding.source()) +
                                      " takes strings, integers or None");
  }
  return (is_real ? SpellFloating : SpellMoment)(word, type, encoding, buffer);
}

absl::StatusOr<std::string_view> SpellWholeAsLearnt(std::string_view digits,
                                                    const pb::ColumnEncoding& encoding,
                                                    SpellingBuffer& buffer) {
  if (HoldsNumbers(encoding)) return digits;
  const size_t width = encoding.written_digits();
  // Release 0.2.0 noted that a column had leading zeros, but not how many.
  const bool lacks_width = encoding.form() == ColumnEncoding::UNNOTED &&
                           encoding.spelling() == ColumnEncoding::ZERO_PADDED;
  if (TakesNoNumbers(encoding) || lacks_width) return CannotSpellNumber(encoding, digits);
  NJ_ASSIGN_OR_RETURN(const std::string_view text, SpellUnlessInDoubt(digits, encoding));
  if (text != digits || digits.size() >= width || HasPlainLength(digits.size(), encoding) ||
      !std::ranges::all_of(digits, absl::ascii_isdigit)) {
    return text;
  }
  const std::string padded = std::string(width - digits.size(), '0').append(digits);
  return std::string_view(buffer.data(), padded.copy(buffer.data(), buffer.size()));
}

absl::StatusOr<std::string_view> SpellDecimalAsLearnt(std::string_view text,
                                                      const pb::ColumnEncoding& encoding,
                                                      SpellingBuffer& buffer) {
  if (encoding.kind() == ColumnEncoding::TEXTS) return CannotSpellNumber(encoding, text);
  if (HoldsNumbers(encoding)) return SpellFraction(text, encoding, buffer);
  if (!KnowsItsTexts(encoding) || encoding.has_exact_decimals()) return text;
  if (encoding.has_written_numbers()) return CannotSpellNumber(encoding, text);
  const size_t point = text.find('.');
  if (point == text.npos || text.find_first_not_of('0', point + 1) == text.npos) {
    return SpellWholeAsLearnt(text.substr(0, point), encoding, buffer);
  }
  if (RespellsFractions(encoding) || encoding.form() == ColumnEncoding::PADDED_DECIMALS)
    return text;
  return SpellUnlessInDoubt(text.substr(0, text.find_last_not_of('0') + 1), encoding);
}

absl::Status CheckUuid(std::string_view text, const pb::ColumnEncoding& encoding) {
  const bool is_other = encoding.uuids() == ColumnEncoding::WRITTEN_UUIDS ||
                        encoding.uuids() == ColumnEncoding::RAW_UUIDS;
  return is_other && KnowsItsTexts(encoding) ? CannotSpell(encoding, text) : absl::OkStatus();
}

absl::Status CheckHalf(const pb::ColumnEncoding& encoding) {
  if (!encoding.exceeds_halves() || !KnowsItsTexts(encoding)) return absl::OkStatus();
  return absl::InvalidArgumentError("the column " + Excerpt(encoding.source()) +
                                    " has 16-bit floats, which cannot hold the numbers that the "
                                    "model learnt. Give them as the training files' text");
}

}  // namespace nightjar
