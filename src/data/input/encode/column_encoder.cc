#include "data/input/encode/column_encoder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/vectorize.h"
#include "data/input/encode/amount_marks.h"
#include "data/input/encode/durations.h"
#include "data/input/encode/kept_text.h"
#include "data/input/encode/labels.h"
#include "data/input/encode/list_literals.h"
#include "data/input/encode/other_spellings.h"
#include "data/input/encode/row_id.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

// Keeps a list's items apart from the feature of its length, and a misfit apart from any bucket.
constexpr uint64_t kOtherValues = UINT64_MAX;

// Takes off the spaces, and then one pair of any of the `opening` and `closing` characters.
[[gnu::always_inline]] inline std::string_view Unwrap(std::string_view text,
                                                      std::string_view opening,
                                                      std::string_view closing) {
  text = WithoutSpaces(text);
  for (size_t pair = 0; text.size() >= 2 && pair < opening.size(); ++pair) {
    if (text.front() == opening[pair] && text.back() == closing[pair]) {
      return text.substr(1, text.size() - 2);
    }
  }
  return text;
}

std::optional<Feature> EncodeRawLabel(std::string_view text) {
  std::optional<double> label = ParseNumber(text, kMaxBucketedNumber);
  if (!label) label = ParseFlag(text);
  if (!label && !IsMissingNumber(WithoutSpaces(text))) return std::nullopt;
  return std::bit_cast<Feature>(label.value_or(NAN));
}

// One spelling for every text of a number: that of the typed number. A 32-bit float that was
// widened on its way, as 9.600000381469727, is the 9.6 that it came from. Other text stays.
std::string_view SpellAsNumber(std::string_view text, ColumnEncoding::Comma comma,
                               SpellingBuffer& buffer) {
  if (IsMissingNumber(text)) return "";
  text = AsWholeNumber(text, std::span(buffer).first<24>());
  const bool is_negative = text.starts_with('-');
  std::string_view digits = text.substr(is_negative || text.starts_with('+') ? 1 : 0);
  if (!digits.empty() && std::ranges::all_of(digits, absl::ascii_isdigit)) {
    digits = WithoutLeadingZeros(digits);  // A long id must not pass through a double.
    if (!is_negative || digits == "0") return digits;
    if (digits.size() + 1 == text.size() || digits.size() >= buffer.size()) return text;
    buffer[0] = '-';
    return {buffer.data(), 1 + digits.copy(&buffer[1], digits.size())};
  }
  std::optional<double> number = ParseNumber(text, INFINITY);
  if (!number) number = ReadNumber(text, comma);
  if (!number) return text;
  const bool is_float = *number != std::trunc(*number) && *number == static_cast<float>(*number);
  return SpellWord(std::bit_cast<uint64_t>(*number),
                   {is_float ? ValueKind::kFloat : ValueKind::kDouble}, buffer);
}

// As a Unix time, 20260314000155 would lie in the year 2612, so it can only be a date and a time.
std::optional<CalendarTime> ReadTime(std::string_view text, ColumnEncoding::Digits digits) {
  constexpr size_t kDigitsToTheMinute = 12;
  const std::optional<CalendarTime> moment = ParseTimestamp(text, digits);
  if (!moment || IsPlausible(*moment) || text.size() < kDigitsToTheMinute) return moment;
  const std::optional<CalendarTime> compact = ParseTimestamp(text, ColumnEncoding::YYYYMMDD);
  return compact && IsPlausible(*compact) ? compact : moment;
}

// A cross of lists has the product of their lengths.
constexpr size_t kMostCrossedItems = 1 << 16;

NJ_VECTORIZED void FoldIn(const Feature* __restrict features, size_t count,
                          Feature* __restrict hashes) {
  for (size_t i = 0; i < count; ++i) hashes[i] = HashWord(hashes[i], features[i]);
}

NJ_VECTORIZED void ReplaceAnyOf(const std::array<Feature, kNullWords.size()> unwanted,
                                Feature replacement, std::span<Feature> features) {
  for (Feature& feature : features) {
    uint64_t matches = 0;
#pragma GCC unroll 8
    for (const Feature other : unwanted) matches |= feature == other ? 1 : 0;
    feature = matches != 0 ? replacement : feature;
  }
}

}  // namespace

std::optional<double> ReadNumber(std::string_view text, pb::ColumnEncoding::Comma comma) {
  const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber);
  if (number || comma == ColumnEncoding::UNCLEAR) return number;
  return ParseFormatted(text, kMaxBucketedNumber,
                        comma == ColumnEncoding::DECIMAL ? Comma::kDecimal : Comma::kThousands);
}

Feature EmptyFeatureOf(const pb::InputSpec& spec, int column) {
  const ColumnEncoding& encoding =
      column < spec.encodings_size() ? spec.encodings(column) : ColumnEncoding::default_instance();
  return HashText(SeedOfValues(spec.columns(column), encoding), "");
}

ColumnEncoder::ColumnEncoder(std::string_view name, const pb::ColumnEncoding& encoding,
                             std::vector<uint32_t> crossed)
    : encoding_(encoding),
      seed_(SeedOfValues(name, encoding)),
      item_seed_(encoding.table().empty() ? HashWord(seed_, kOtherValues)
                                          : ColumnSeed(encoding.table())),
      verbatim_(encoding.verbatim()),
      empty_(HashText(seed_, "")),
      spelt_empty_(HashText(seed_, encoding.empty_spelling())),
      crossed_(std::move(crossed)),
      vector_(name, VectorWidth(encoding)) {}

void ColumnEncoder::ReadNullWordsAsEmpty() {
  null_words_ = UnseenNullWords(encoding_);
  std::ranges::transform(kNullWords, null_features_.begin(), [&](std::string_view word) {
    return IsNullWord(word) ? HashText(seed_, word) : empty_;
  });
}

void ColumnEncoder::ReplaceNullFeatures(std::span<Feature> features) const {
  ReplaceAnyOf(null_features_, empty_, features);
}

std::optional<Feature> ColumnEncoder::Encode(std::string_view text) const {
  if (passing()) return empty_;
  if (encoding_.reads_literals() && !IsPackedList(text)) text = WithoutPadding(text);
  switch (type()) {
    case ColumnEncoding::NUMBER: {
      const std::optional<double> number = ReadNumber(text, encoding_.comma());
      return number ? HashNumber(seed_, *number, cuts(), octave_bits()) : EncodeMisfit(text);
    }
    case ColumnEncoding::DURATION: {
      const std::optional<double> seconds = ParseDuration(text);
      return seconds ? HashNumber(seed_, *seconds, cuts(), octave_bits()) : EncodeMisfit(text);
    }
    case ColumnEncoding::FLAG: {
      const std::optional<bool> truth = ParseFlag(text);
      return truth ? HashText(seed_, *truth ? "1" : "0") : EncodeMisfit(text);
    }
    case ColumnEncoding::HOUR:
    case ColumnEncoding::WEEKDAY: {
      const std::optional<CalendarTime> moment = ReadTime(text, encoding_.digits());
      // A number that is no Unix time, such as 20240131 or a spreadsheet's count of days.
      const bool implausible = moment && moment->year == 1970 &&
                               (!encoding_.declared() || encoding_.lacks_1970()) &&
                               ParseNumber(text, kMaxBucketedNumber) > 0;
      // 2024091618 is an hour, or a Unix time in 2034. Only logs with Unix times settle that.
      const bool is_unclear = encoding_.lacks_1970() && !encoding_.has_numbers() &&
                              MayBeHourOrUnixTime(text, encoding_.digits());
      if (!moment || implausible || is_unclear) return EncodeMisfit(text);
      if (encoding_.reads_literals() && !encoding_.declared() && !IsPlausible(*moment))
        return empty_;
      if (keeps_days_ && moment->weekday && IsPlausible(*moment)) return moment->date;
      if (encoding_.one_day()) return HashWord(seed_, 1);
      // Word 0 is the empty value, which is also the hour of a date.
      if (type() == ColumnEncoding::HOUR) return HashWord(seed_, 1 + moment->hour.value_or(-1));
      return moment->weekday ? EncodeWeekday(*moment->weekday) : EncodeMisfit(text);
    }
    case ColumnEncoding::LIST: {
      size_t items = 0;
      if (!VisitItems(text, [&](std::string_view) { ++items; })) return std::nullopt;
      return EncodeItemCount(items);
    }
    case ColumnEncoding::VECTOR: {
      Rows unused;
      Feature own = 0;
      return AppendVector(text, unused, own).ok() ? std::optional(own) : std::nullopt;
    }
    case ColumnEncoding::TEXT: {
      if (encoding_.of_id()) return (encoding_.first_id_hash() ? FirstHashOfId : HashIdValue)(text);
      if (encoding_.has_label_loss()) {
        const std::optional<double> label =
            ReadOutputLabel(encoding_.label_loss(), encoding_.label_marks(), text);
        return label ? std::optional(std::bit_cast<Feature>(*label)) : std::nullopt;
      }
      if (encoding_.raw_label()) return EncodeRawLabel(text);
      if (encoding_.raw_number()) {
        return std::bit_cast<Feature>(ReadNumber(text, encoding_.comma()).value_or(NAN));
      }
      std::array<char, 24> buffer;  // NOLINT(*-member-init)
      TextKeeper* const keeper = TextKeeper::current();
      if (keeper != nullptr) return keeper->Keep(text);
      if (verbatim_) return FeatureOfKeptText(text);
      return FeatureOfKeptText(IsNullMarker(text) ? "" : AsWholeNumber(text, buffer));
    }
    default: {
      // CSV cannot tell a value's own CRLF from that of a file that was saved on Windows.
      const bool has_crlf =
          encoding_.reads_literals() && text.find("\r\n") != std::string_view::npos;
      Feature feature =
          has_crlf ? EncodeCategory(absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}}))
                   : EncodeCategory(text);
      MergeEmpty({&feature, 1});
      return feature;
    }
  }
}

Feature ColumnEncoder::EncodeWeekday(int weekday) const {
  if (encoding_.one_day()) return HashWord(seed_, 1);
  const bool is_unseen = (encoding_.unseen_weekdays() >> weekday & 1) != 0;
  return HashWord(seed_, 1 + (is_unseen ? encoding_.last_weekday() % 7 : weekday));
}

void ColumnEncoder::SplitOffDays(std::span<Feature> features, std::vector<uint32_t>& days) const {
  constexpr Feature kDatesEnd = 1 << 16;  // Any other feature is a hash, and so is larger.
  constexpr int kWeekdayOfDayZero = 4;
  std::array<Feature, 7> by_remainder{};
  for (int day = 0; day < 7; ++day)
    by_remainder[day] = EncodeWeekday((day + kWeekdayOfDayZero) % 7);
  for (Feature& feature : features) {
    days.push_back(feature < kDatesEnd ? feature : 0);
    if (feature < kDatesEnd) feature = by_remainder[feature % 7];
  }
}

std::string_view ColumnEncoder::Respell(std::string_view text, SpellingBuffer& buffer) const {
  if (HoldsNumbers(encoding_)) return SpellAsNumber(text, encoding_.comma(), buffer);
  if (of_numbers() && !std::ranges::all_of(text, absl::ascii_isdigit)) {
    const double number = ReadNumber(text, encoding_.comma()).value_or(NAN);
    if (number == std::trunc(number) && std::abs(number) < 0x1p53) {
      return SpellWord(static_cast<int64_t>(number), {ValueKind::kSigned}, buffer);
    }
  }
  if (text.find('.') == std::string_view::npos) return text;
  if (RespellsFractions(encoding_)) return RespellNumber(text, buffer);
  return AsWholeNumber(text, std::span(buffer).first<24>());
}

Feature ColumnEncoder::EncodeRespelt(std::string_view text) const {
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  if (encoding_.reads_literals()) text = WithoutPadding(text);
  text = IsNullMarker(text) ? "" : Respell(text, buffer);
  if (drops_zeros() && text.starts_with('0')) {
    if (std::ranges::all_of(text, absl::ascii_isdigit)) {
      if (encoding_.ignores_zeros()) text = WithoutLeadingZeros(text);
    } else if (ShortensYears(encoding_) && YearDigits(text) == 4) {
      text.remove_prefix(4 - WithoutLeadingZeros(text.substr(0, 4)).size());
    }
  }
  if (text.size() >= padded_digits() || text.empty() ||
      !std::ranges::all_of(text, absl::ascii_isdigit)) {
    return HashText(seed_, text);
  }
  return HashText(seed_, std::string(padded_digits() - text.size(), '0').append(text));
}

std::string DigestOfWord(std::string_view word) {
  const Feature hash = HashText(0, word);
  return {reinterpret_cast<const char*>(&hash), sizeof(hash)};
}

std::optional<Feature> ColumnEncoder::EncodeMisfit(std::string_view text) const {
  text = WithoutSpaces(text);
  if (IsMissingNumber(text)) return empty_;
  if (encoding_.declared() && !encoding_.any_text()) return std::nullopt;
  // A ratio may be infinite too rarely for the sample to show it.
  const bool known = encoding_.any_text() ||
                     std::ranges::count(encoding_.words(), DigestOfWord(text)) > 0 ||
                     std::ranges::count(encoding_.words(), text) > 0 || text == "inf" ||
                     text == "-inf" || text == "Infinity" || text == "-Infinity";
  if (!known) return std::nullopt;
  return HashText(HashWord(seed_, kOtherValues), text);
}

bool ColumnEncoder::VisitItems(std::string_view text,
                               absl::FunctionRef<void(std::string_view)> visit) const {
  if (null_words_ == 0) return VisitWrittenItems(text, visit);
  return VisitWrittenItems(text, [&](std::string_view item) {
    if (!IsNullWord(item)) visit(item);
  });
}

bool ColumnEncoder::VisitWrittenItems(std::string_view text,
                                      absl::FunctionRef<void(std::string_view)> visit) const {
  const std::string& separator = encoding_.list_separator();
  if (IsPackedList(text)) {
    VisitPackedItems(text, visit);
    return true;
  }
  if (IsNullMarker(WithoutPadding(text))) return true;
  const std::string_view inside = Unwrap(text, "[{(", "]})");
  if (encoding_.reads_literals() && inside.size() < WithoutSpaces(text).size()) {
    return VisitLiteralItems(inside, separator, visit);
  }
  for (text = inside; !text.empty();) {
    const size_t found = separator.size() == 1 ? text.find(separator[0]) : text.find(separator);
    const size_t end = separator.empty() ? text.size() : std::min(found, text.size());
    const std::string_view item = Unwrap(text.substr(0, end), "'\"", "'\"");
    if (!item.empty()) visit(item);
    text.remove_prefix(std::min(end + separator.size(), text.size()));
  }
  return true;
}

Feature ColumnEncoder::HashItem(std::string_view item) const {
  if (encoding_.reads_literals() && (item == "True" || item == "False")) {
    item = item == "True" ? "true" : "false";
  }
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  return Tagged(HashText(item_seed_, Respell(item, buffer)));
}

void ColumnEncoder::AppendItems(std::string_view text, Rows& rows) const {
  VisitItems(text, [&](std::string_view item) {
    rows.features.push_back(EncodeItem(item).value_or(0));
    rows.values.push_back(1);
  });
}

absl::Status ColumnEncoder::AppendVector(std::string_view text, Rows& rows, Feature& own) const {
  std::vector<float> numbers;
  numbers.reserve(vector_.width());
  if (ReadVector(text, numbers)) return AppendVector(numbers, rows, own);
  return absl::InvalidArgumentError(absl::StrCat(
      "in column ", source(), ", ", Excerpt(ShowValue(text)),
      text.find("...") != text.npos
          ? " lacks the numbers that NumPy did not print. Save it with .tolist(), or as Parquet"
          : " is not a vector of numbers like [0.5, -1.25]"));
}

absl::Status ColumnEncoder::AppendVector(std::span<const float> numbers, Rows& rows,
                                         Feature& own) const {
  own = empty_;
  if (std::ranges::all_of(numbers, [](float number) { return std::isnan(number); })) return {};
  if (numbers.size() != vector_.width()) {
    return absl::InvalidArgumentError(
        absl::StrCat("in column ", source(), ", a vector has a length of ", numbers.size(),
                     ", but the column's vectors have ", vector_.width()));
  }
  if (std::ranges::any_of(numbers, [](float x) { return std::abs(x) > kMaxBucketedNumber; })) {
    return absl::InvalidArgumentError(absl::StrCat(
        "in column ", source(), ", a vector holds something other than a number up to 1e20"));
  }
  own = HashWord(seed_, 1);
  rows.features.insert(rows.features.end(), vector_.entries().begin(), vector_.entries().end());
  rows.values.insert(rows.values.end(), numbers.begin(), numbers.end());
  return absl::OkStatus();
}

void ColumnEncoder::EncodeCross(const Rows& rows, std::vector<Feature>& out) const {
  const size_t first = out.size();
  out.resize(rows.columns[crossed_[0]].size(), seed_);
  for (const uint32_t column : crossed_) {
    FoldIn(rows.columns[column].data() + first, out.size() - first, out.data() + first);
  }
}

absl::Status ColumnEncoder::CheckPoints(std::string_view text) const {
  absl::Status status;
  if (!HasDecimalCommas(encoding_) || passing() || text.find('.') == text.npos) return status;
  const auto check = [&](std::string_view value) {
    if (!MayGroupByPoints(value)) return;
    status.Update(absl::InvalidArgumentError(GroupedByPointsFault(source(), value)));
  };
  if (type() == ColumnEncoding::LIST) {
    VisitItems(text, check);
  } else {
    check(text);
  }
  return status;
}

bool ColumnEncoder::IsFatal(std::string_view text) const {
  return IsAmountInDoubt(text, encoding_.label_marks());
}

std::string ColumnEncoder::Fault(std::string_view text) const {
  if (encoding_.has_label_loss())
    return OutputLabelFault(source(), encoding_.label_loss(), encoding_.label_marks(), text);
  if (IsVector(encoding_)) {
    Rows unused;
    Feature own = 0;
    return std::string(AppendVector(text, unused, own).message());
  }
  const std::string place = absl::StrCat("in column ", source(), ",");
  if (type() == ColumnEncoding::NUMBER || encoding_.raw_label())
    return BadNumber(place, text, kMaxBucketedNumber);
  if (type() == ColumnEncoding::LIST) {
    return absl::StrCat(
        place, " ", Excerpt(text),
        " lacks the items that NumPy did not print. Save it with .tolist(), or as Parquet");
  }
  if (type() == ColumnEncoding::FLAG) {
    return absl::StrCat(place, " ", Excerpt(text), " is neither true nor false");
  }
  return absl::StrCat(place, " ", Excerpt(text),
                      type() == ColumnEncoding::DURATION
                          ? " is not a duration like 00:03:24"
                          : " is not a time like 2024-01-31 18:30:00");
}

std::vector<ColumnEncoder> MakeEncoders(const pb::InputSpec& spec) {
  NJ_CHECK(CheckEncodings(spec).ok());
  std::vector<ColumnEncoder> encoders;
  encoders.reserve(spec.columns_size());
  for (int i = 0; i < spec.columns_size(); ++i) {
    std::vector<uint32_t> crossed;
    for (const std::string& name : spec.encodings(i).crossed()) {
      crossed.push_back(std::ranges::find(spec.columns(), name) - spec.columns().begin());
    }
    encoders.emplace_back(spec.columns(i), spec.encodings(i), std::move(crossed));
    if (spec.dialect().held_out()) encoders.back().ReadNullWordsAsEmpty();
  }
  return encoders;
}

std::vector<ColumnEncoder> MakeScoringEncoders(const pb::InputSpec& spec) {
  std::vector<ColumnEncoder> encoders = MakeEncoders(spec);
  for (ColumnEncoder& encoder : encoders) encoder.ReadNullWordsAsEmpty();
  return encoders;
}

std::vector<ColumnEncoder> MakeEncodersWithDays(const pb::InputSpec& spec) {
  std::vector<ColumnEncoder> encoders = MakeEncoders(spec);
  for (int column = 0; ColumnEncoder & encoder : encoders) {
    if (spec.columns(column++) == spec.day_column() && encoder.type() == ColumnEncoding::WEEKDAY) {
      encoder.KeepDays();
    }
  }
  return encoders;
}

int PlainColumns(const pb::InputSpec& spec) {
  const auto crosses =
      std::ranges::count(spec.encodings(), ColumnEncoding::CROSS, &ColumnEncoding::type);
  return spec.columns_size() - static_cast<int>(crosses);
}

const std::string& NameOfSource(const pb::ColumnEncoding& encoding, const pb::InputSpec& spec) {
  const auto first =
      std::ranges::find(spec.encodings(), encoding.source(), &ColumnEncoding::source);
  return spec.columns(static_cast<int>(first - spec.encodings().begin()));
}

absl::Status CheckEncodings(const pb::InputSpec& spec) {
  if (spec.encodings_size() != spec.columns_size()) {
    return absl::DataLossError("it does not list one encoding for each column");
  }
  const auto too_long = [](const ColumnEncoding& encoding) {
    return encoding.padded_digits() > kMostPaddedDigits;
  };
  if (std::ranges::any_of(spec.encodings(), too_long))
    return absl::DataLossError("it pads a column wrongly");
  const auto too_fine = [](const ColumnEncoding& encoding) { return encoding.octave_bits() > 16; };
  if (std::ranges::any_of(spec.encodings(), too_fine)) {
    return absl::DataLossError("it buckets a number wrongly");
  }
  if (!std::ranges::all_of(spec.encodings(), HasSoundVectorShape)) {
    return absl::DataLossError("it describes a vector wrongly");
  }
  const int plain = PlainColumns(spec);
  const auto is_plain = [&](const std::string& name) {
    return std::ranges::find(spec.columns(), name) - spec.columns().begin() < plain;
  };
  for (int column = 0; const ColumnEncoding& encoding : spec.encodings()) {
    const bool is_cross = encoding.type() == ColumnEncoding::CROSS;
    if (is_cross != (column++ >= plain) || is_cross == encoding.crossed().empty() ||
        !std::ranges::all_of(encoding.crossed(), is_plain)) {
      return absl::DataLossError("it lists a cross wrongly");
    }
  }
  return absl::OkStatus();
}

ItemEncoder::ItemEncoder(std::span<const ColumnEncoder> encoders) : encoders_(encoders) {
  const auto is_list = [&](uint32_t column) {
    return encoders[column].type() == ColumnEncoding::LIST;
  };
  for (uint32_t column = 0; column < encoders.size(); ++column) {
    if (is_list(column)) lists_.push_back(column);
    if (IsVector(encoders[column].encoding())) vectors_.push_back(column);
    if (std::ranges::any_of(encoders[column].crossed(), is_list)) crosses_.push_back(column);
  }
  if (!lists_.empty()) items_.resize(lists_.back() + 1);
}

absl::Status ItemEncoder::Append(size_t row, absl::FunctionRef<std::string_view(size_t)> value_of,
                                 Rows& rows) {
  const auto append = [&](size_t column) { encoders_[column].AppendItems(value_of(column), rows); };
  const auto append_vector = [&](size_t column, Feature& own) {
    return encoders_[column].AppendVector(value_of(column), rows, own);
  };
  return AppendEncoded(row, append, append_vector, rows);
}

absl::Status ItemEncoder::AppendEncoded(
    size_t row, absl::FunctionRef<void(size_t)> append_items,
    absl::FunctionRef<absl::Status(size_t, Feature&)> append_vector, Rows& rows) {
  const auto take_back = [&rows, first = rows.features.size()](absl::Status fault) {
    rows.features.resize(first);
    rows.values.resize(first);
    return fault;
  };
  for (const uint32_t column : vectors_) {
    absl::Status status = append_vector(column, rows.columns[column][row]);
    if (!status.ok()) return take_back(std::move(status));
  }
  for (const uint32_t column : lists_) {
    items_[column].first = rows.features.size();
    append_items(column);
    items_[column].second = rows.features.size();
  }
  for (const uint32_t column : crosses_) {
    if (AppendCross(encoders_[column], row, rows)) continue;
    return take_back(
        absl::InvalidArgumentError(absl::StrCat("a cross of column ", encoders_[column].source(),
                                                " has over ", kMostCrossedItems, " items")));
  }
  rows.values.resize(rows.features.size(), 1);
  rows.row_ends.push_back(rows.features.size());
  return absl::OkStatus();
}

// Each list multiplies the hashes so far by its items, in place and so from the back.
bool ItemEncoder::AppendCross(const ColumnEncoder& cross, size_t row, Rows& rows) {
  std::vector<Feature>& features = rows.features;
  const size_t first = features.size();
  features.push_back(cross.seed());
  for (const uint32_t column : cross.crossed()) {
    const bool is_list = encoders_[column].type() == ColumnEncoding::LIST;
    const size_t items = is_list ? items_[column].second - items_[column].first : 1;
    const size_t count = (features.size() - first) * items;
    if (count > kMostCrossedItems) return false;
    features.resize(first + count);
    const Feature* own =
        is_list ? features.data() + items_[column].first : &rows.columns[column][row];
    for (size_t i = count; i-- > 0;) {
      features[first + i] = HashWord(features[first + i / items], own[i % items]);
    }
  }
  for (Feature& item : std::span(features).subspan(first)) item = cross.Tagged(item);
  return true;
}

bool HasLists(const pb::InputSpec& spec) {
  return std::ranges::count(spec.encodings(), ColumnEncoding::LIST, &ColumnEncoding::type) > 0;
}

absl::Status EncodeRow(std::span<const ColumnEncoder> encoders,
                       absl::FunctionRef<std::string_view(size_t)> value_of, Rows& rows) {
  rows.columns.resize(encoders.size());
  for (size_t column = 0; column < encoders.size(); ++column) {
    const ColumnEncoder& encoder = encoders[column];
    if (encoder.type() == ColumnEncoding::CROSS) {
      encoder.EncodeCross(rows, rows.columns[column]);
      continue;
    }
    const std::string_view text = value_of(column);
    const std::optional<Feature> feature = encoder.Encode(text);
    if (!feature) return absl::InvalidArgumentError(encoder.Fault(text));
    rows.columns[column].push_back(*feature);
  }
  if (ItemEncoder items(encoders); items.has_entries()) {
    NJ_RETURN_IF_ERROR(items.Append(rows.size(), value_of, rows));
  }
  rows.labels.push_back(0);
  return absl::OkStatus();
}

}  // namespace nightjar
