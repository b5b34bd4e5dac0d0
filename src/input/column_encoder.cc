#include "input/column_encoder.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>

#include "base/vectorize.h"
#include "input/kept_text.h"
#include "input/timestamps.h"
#include "input/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

// Keeps a list's items apart from the feature of its length, and a misfit apart from any bucket.
constexpr uint64_t kOtherValues = UINT64_MAX;

// Takes off the spaces, and then one pair of any of the `opening` and `closing` characters.
std::string_view Unwrap(std::string_view text, std::string_view opening, std::string_view closing) {
  text = WithoutSpaces(text);
  const size_t pair = text.size() < 2 ? std::string_view::npos : opening.find(text[0]);
  const bool wrapped = pair != std::string_view::npos && text.back() == closing[pair];
  return wrapped ? text.substr(1, text.size() - 2) : text;
}

// A cross of lists has the product of their lengths.
constexpr size_t kMostCrossedItems = 1 << 16;

NJ_VECTORIZED void FoldIn(const Feature* __restrict features, size_t count,
                          Feature* __restrict hashes) {
  for (size_t i = 0; i < count; ++i) hashes[i] = HashWord(hashes[i], features[i]);
}

Feature HashItem(uint64_t seed, std::string_view item) {
  std::array<char, 24> buffer;  // NOLINT(*-member-init)
  return HashText(HashWord(seed, kOtherValues), AsWholeNumber(item, buffer));
}

}  // namespace

std::optional<double> ReadNumber(std::string_view text, pb::ColumnEncoding::Comma comma) {
  const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber);
  if (number || comma == ColumnEncoding::UNCLEAR) return number;
  return ParseFormatted(text, kMaxBucketedNumber,
                        comma == ColumnEncoding::DECIMAL ? Comma::kDecimal : Comma::kThousands);
}

ColumnEncoder::ColumnEncoder(std::string_view name, const pb::ColumnEncoding& encoding,
                             std::vector<uint32_t> crossed)
    : encoding_(encoding),
      seed_(ColumnSeed(name)),
      verbatim_(encoding.verbatim()),
      empty_(HashText(seed_, "")),
      spelt_empty_(HashText(seed_, encoding.empty_spelling())),
      crossed_(std::move(crossed)) {}

std::optional<Feature> ColumnEncoder::Encode(std::string_view text) const {
  if (passing()) return empty_;
  switch (type()) {
    case ColumnEncoding::NUMBER: {
      const std::optional<double> number = ReadNumber(text, encoding_.comma());
      return number ? HashNumber(seed_, *number, cuts()) : EncodeMisfit(text);
    }
    case ColumnEncoding::FLAG: {
      const std::optional<bool> truth = ParseFlag(text);
      return truth ? HashText(seed_, *truth ? "1" : "0") : EncodeMisfit(text);
    }
    case ColumnEncoding::HOUR:
    case ColumnEncoding::WEEKDAY: {
      const std::optional<Moment> moment = ParseTimestamp(text, encoding_.digits());
      // A number that is no Unix time, such as 20240131 or a spreadsheet's count of days.
      const bool implausible = moment && moment->year == 1970 && !encoding_.declared() &&
                               ParseNumber(text, kMaxBucketedNumber) > 0;
      if (!moment || implausible) return EncodeMisfit(text);
      if (encoding_.one_day()) return HashWord(seed_, 1);
      if (type() == ColumnEncoding::WEEKDAY && !moment->weekday) return EncodeMisfit(text);
      // Word 0 is the empty value, which is also the hour of a date.
      std::optional<int> part = type() == ColumnEncoding::HOUR ? moment->hour : moment->weekday;
      if (part && (encoding_.unseen_weekdays() >> *part & 1) != 0) {
        part = static_cast<int>(encoding_.last_weekday() % 7);
      }
      return HashWord(seed_, 1 + part.value_or(-1));
    }
    case ColumnEncoding::LIST: {
      size_t items = 0;
      VisitItems(text, [&](std::string_view) { ++items; });
      return EncodeItemCount(items);
    }
    case ColumnEncoding::TEXT: {
      std::array<char, 24> buffer;  // NOLINT(*-member-init)
      return FeatureOfKeptText(IsNullMarker(text) ? "" : AsWholeNumber(text, buffer));
    }
    default: {
      Feature feature = EncodeCategory(text);
      MergeEmpty({&feature, 1});
      return feature;
    }
  }
}

Feature ColumnEncoder::EncodeRespelt(std::string_view text) const {
  std::array<char, 24> buffer;  // NOLINT(*-member-init)
  return HashText(seed_, IsNullMarker(text) ? "" : AsWholeNumber(text, buffer));
}

std::optional<Feature> ColumnEncoder::EncodeMisfit(std::string_view text) const {
  text = WithoutSpaces(text);
  if (IsMissingNumber(text)) return empty_;
  if (encoding_.declared()) return std::nullopt;
  // A ratio may be infinite too rarely for the sample to show it.
  const bool known = encoding_.any_text() || std::ranges::count(encoding_.words(), text) > 0 ||
                     text == "inf" || text == "-inf" || text == "Infinity" || text == "-Infinity";
  if (!known) return std::nullopt;
  return HashText(HashWord(seed_, kOtherValues), text);
}

// Python, JSON and Postgres put brackets around a list, and quotes around its strings.
void ColumnEncoder::VisitItems(std::string_view text,
                               absl::FunctionRef<void(std::string_view)> visit) const {
  const std::string& separator = encoding_.list_separator();
  if (IsNullMarker(text)) return;
  for (text = Unwrap(text, "[{(", "]})"); !text.empty();) {
    const size_t end =
        separator.empty() ? text.size() : std::min(text.find(separator), text.size());
    const std::string_view item = Unwrap(text.substr(0, end), "'\"", "'\"");
    if (!item.empty()) visit(item);
    text.remove_prefix(std::min(end + separator.size(), text.size()));
  }
}

std::optional<Feature> ColumnEncoder::EncodeItem(std::string_view item) const {
  if (item.empty()) return std::nullopt;
  return HashItem(seed_, item);
}

void ColumnEncoder::AppendItems(std::string_view text, Rows& rows) const {
  VisitItems(text, [&](std::string_view item) {
    rows.features.push_back(HashItem(seed_, item));
    rows.values.push_back(1);
  });
}

void ColumnEncoder::EncodeCross(const Rows& rows, std::vector<Feature>& out) const {
  const size_t first = out.size();
  out.resize(rows.columns[crossed_[0]].size(), seed_);
  for (const uint32_t column : crossed_) {
    FoldIn(rows.columns[column].data() + first, out.size() - first, out.data() + first);
  }
}

std::string ColumnEncoder::Fault(std::string_view text) const {
  const std::string place = absl::StrCat("in column ", source(), ",");
  if (type() == ColumnEncoding::NUMBER) return BadNumber(place, text, kMaxBucketedNumber);
  if (type() == ColumnEncoding::FLAG) {
    return absl::StrCat(place, " ", Excerpt(text), " is neither true nor false");
  }
  return absl::StrCat(place, " ", Excerpt(text), " is not a time like 2024-01-31 18:30:00");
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
  }
  return encoders;
}

int PlainColumns(const pb::InputSpec& spec) {
  const auto crosses =
      std::ranges::count(spec.encodings(), ColumnEncoding::CROSS, &ColumnEncoding::type);
  return spec.columns_size() - static_cast<int>(crosses);
}

absl::Status CheckEncodings(const pb::InputSpec& spec) {
  if (spec.encodings_size() != spec.columns_size()) {
    return absl::DataLossError("it does not list one encoding for each column");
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
    if (std::ranges::any_of(encoders[column].crossed(), is_list)) crosses_.push_back(column);
  }
  if (has_lists()) items_.resize(lists_.back() + 1);
}

absl::Status ItemEncoder::Append(size_t row, absl::FunctionRef<std::string_view(size_t)> value_of,
                                 Rows& rows) {
  const auto append = [&](size_t column) { encoders_[column].AppendItems(value_of(column), rows); };
  return AppendEncoded(row, append, rows);
}

absl::Status ItemEncoder::AppendEncoded(size_t row, absl::FunctionRef<void(size_t)> append_items,
                                        Rows& rows) {
  const size_t first = rows.features.size();
  for (const uint32_t column : lists_) {
    items_[column].first = rows.features.size();
    append_items(column);
    items_[column].second = rows.features.size();
  }
  for (const uint32_t column : crosses_) {
    if (AppendCross(encoders_[column], row, rows)) continue;
    rows.features.resize(first);
    rows.values.resize(first);
    return absl::InvalidArgumentError(absl::StrCat("a cross of column ", encoders_[column].source(),
                                                   " has over ", kMostCrossedItems, " items"));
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
  if (ItemEncoder items(encoders); items.has_lists()) {
    NJ_RETURN_IF_ERROR(items.Append(rows.size(), value_of, rows));
  }
  rows.labels.push_back(0);
  return absl::OkStatus();
}

}  // namespace nightjar
