#include "input/schema.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>

#include "input/column_encoder.h"
#include "input/column_names.h"
#include "input/column_types.h"
#include "input/crosses.h"
#include "input/labels.h"
#include "input/passing_columns.h"
#include "input/spelling.h"
#include "input/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

struct NamedEncoding {
  std::string name;
  ColumnEncoding encoding;
};
using Encodings = std::vector<NamedEncoding>;  // The features of one column of the input.

// The types that options give, by the column's place in the spec.
absl::StatusOr<std::map<uint32_t, ColumnEncoding>> DeclaredTypes(const pb::InputSpec& spec) {
  const NameIndex columns({spec.columns().begin(), spec.columns().end()});
  std::map<uint32_t, ColumnEncoding> declared;
  absl::Status status;
  const auto declare = [&](const std::string& name, ColumnEncoding::Type type,
                           const std::string& items) {
    const std::optional<uint32_t> column = columns.Find(name);
    if (!column) return;  // It is ignored.
    ColumnEncoding& encoding = declared[*column];
    if (encoding.declared() && encoding.type() != type) {
      status = absl::InvalidArgumentError("the column " + Excerpt(name) + " is given two types");
    }
    encoding.set_declared(true);
    encoding.set_type(type);
    encoding.set_list_separator(items);
  };
  for (const std::string& name : spec.numeric()) declare(name, ColumnEncoding::NUMBER, "");
  for (const std::string& name : spec.categorical()) declare(name, ColumnEncoding::CATEGORY, "");
  for (const std::string& name : spec.timestamps()) declare(name, ColumnEncoding::HOUR, "");
  for (const auto& [name, separator] : spec.lists()) declare(name, ColumnEncoding::LIST, separator);
  for (const std::string& name : spec.columns()) {
    if (spec.format() == pb::InputSpec::CSV) break;
    const bool number = spec.format() == pb::InputSpec::CRITEO && name[0] == 'I';
    declare(name, number ? ColumnEncoding::NUMBER : ColumnEncoding::CATEGORY, "");
  }
  if (!status.ok()) return status;
  return declared;
}

// The encodings of a warm start's model, by the input column that they read.
class Inheritance {
 public:
  explicit Inheritance(const pb::InputSpec* previous) {
    std::map<std::string, size_t> of_source;
    Names names;
    for (int column = 0; previous != nullptr && column < PlainColumns(*previous); ++column) {
      const ColumnEncoding& encoding = previous->encodings(column);
      const auto [found, is_new] = of_source.try_emplace(encoding.source(), groups_.size());
      if (is_new) names.push_back(previous->columns(column));
      groups_.resize(names.size());
      groups_[found->second].push_back({previous->columns(column), encoding});
    }
    names_ = NameIndex(std::move(names));
  }

  // Empty for a new column. `tonight` keeps two columns from taking over the same one.
  Encodings Of(const std::string& name, const NameIndex& tonight) const {
    const std::optional<uint32_t> place = names_.Find(name);
    if (!place || tonight.Find(names_.names()[*place]) != tonight.Find(name)) return {};
    return groups_[*place];
  }

 private:
  std::vector<Encodings> groups_;
  NameIndex names_{{}};
};

// `encoding` has the declared type, if there is one.
Encodings NewEncodings(const ColumnSample& column, ColumnEncoding encoding, bool infers_type) {
  const std::string name(column.name);
  const ColumnKind kind = infers_type ? InferKind(column) : ColumnKind::kCategory;
  if (infers_type && kind == ColumnKind::kCategory) {
    encoding.set_empty_spelling(FindEmptySpelling(column));
  }
  if (kind == ColumnKind::kFlag) encoding.set_type(ColumnEncoding::FLAG);
  if (kind == ColumnKind::kTimestamp) encoding.set_type(ColumnEncoding::HOUR);
  if (kind == ColumnKind::kNumber || kind == ColumnKind::kNumberAndCategory) {
    encoding.set_type(ColumnEncoding::NUMBER);
  }
  if (encoding.type() == ColumnEncoding::NUMBER) {
    for (const double cut : ChooseCuts(column)) encoding.add_cuts(cut);
  }
  if (kind == ColumnKind::kNumberAndCategory) return {{name, encoding}, {name + ".value", {}}};
  if (encoding.type() != ColumnEncoding::HOUR) return {{name, encoding}};
  const TimeForm form = FindTimeForm(column).value_or(TimeForm{});
  encoding.set_digits(form.digits);
  if (!form.has_weekdays) return {{name, encoding}};
  ColumnEncoding weekday = encoding;
  weekday.set_type(ColumnEncoding::WEEKDAY);
  weekday.set_one_day(true);  // Until the input shows more.
  if (!form.has_hours) return {{name, weekday}};
  return {{name, encoding}, {name + ".weekday", weekday}};
}

absl::Status CheckTypeIsKept(const NamedEncoding& before, const ColumnEncoding& declared) {
  const auto family = [](ColumnEncoding::Type type) {
    if (type == ColumnEncoding::FLAG) return ColumnEncoding::CATEGORY;
    return type == ColumnEncoding::WEEKDAY ? ColumnEncoding::HOUR : type;
  };
  if (family(before.encoding.type()) == declared.type()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "cannot start from the model of --init: the column %s is %s there, but %s here",
      Excerpt(before.name), TypeName(before.encoding.type()), TypeName(declared.type())));
}

absl::Status ExplainUnknownLabels(const std::map<std::string, double>& counts, double unknown,
                                  double rows, const pb::InputSpec& spec) {
  std::vector<std::pair<std::string, double>> common(counts.begin(), counts.end());
  std::ranges::stable_sort(common, std::greater(), &std::pair<std::string, double>::second);
  Names shown;
  for (const auto& [label, count] : std::span(common).first(std::min<size_t>(common.size(), 6))) {
    shown.push_back(absl::StrFormat("%s (%.0f)", Excerpt(label), count));
  }
  const ClickReader reader(spec);
  Names others;  // Than the usual labels.
  for (const auto& [label, count] : common) {
    if (!reader.Read(label)) others.push_back(label);
  }
  const bool counts_clicks = counts.contains("0") && counts.contains("1") &&
                             std::ranges::all_of(others, [](const std::string& label) {
                               return ParseNumber(label, kMaxRowWeight) > 1;
                             });
  std::string advice = "Name the label that means a click, such as --positive ";
  if (counts_clicks) {
    others.resize(std::min<size_t>(others.size(), 10));
    advice =
        "If they count clicks, name the column of impressions with --trials, or take each as one "
        "click with --positive 1," +
        absl::StrJoin(others, ",");
  } else {
    const std::string quoted = Excerpt(others.back());
    advice += std::ranges::all_of(others.back(), absl::ascii_isalnum) ? others.back() : quoted;
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "%.0f of %.0f sampled rows have a label that is not 0 or 1, -1 or +1, yes or no, or a rate. "
      "The labels are %s. %s",
      unknown, rows, absl::StrJoin(shown, ", "), advice));
}

}  // namespace

std::string_view TypeName(pb::ColumnEncoding::Type type) {
  constexpr std::array<std::string_view, ColumnEncoding::Type_ARRAYSIZE> kNames{
      "category", "numeric", "flag", "hour", "weekday", "list", "cross"};
  return ColumnEncoding::Type_IsValid(type) ? kNames[type] : "unknown";
}

absl::Status ChooseEncodings(const TextSample& sample, const SchemaHints& hints,
                             pb::InputSpec& spec) {
  if (!spec.dialect().separator_given() && !sample.separators.empty()) {
    const auto rows_of = [](const auto& entry) { return entry.second; };
    spec.mutable_dialect()->set_separator(
        std::ranges::max_element(sample.separators, {}, rows_of)->first);
  }
  const ClickReader clicks(spec);
  std::vector<float> labels;
  labels.reserve(sample.labels.size());
  for (const std::string& label : sample.labels) {
    labels.push_back(clicks.Read(label).value_or(ParseNumber(label, kMaxRowWeight) > 0 ? 1 : 0));
  }
  NJ_ASSIGN_OR_RETURN(auto declared, DeclaredTypes(spec));
  const Inheritance inheritance(hints.previous);
  const NameIndex tonight({spec.columns().begin(), spec.columns().end()});
  const double rows = sample.share > 0 ? static_cast<double>(labels.size()) / sample.share : 0;
  const SampleOrder order = OrderOf(sample, tonight.names());
  for (int column = 0; column < std::ssize(tonight.names()); ++column) {
    const std::string& name = tonight.names()[column];
    const ColumnEncoding found = spec.encodings(column);
    const ColumnEncoding& given = declared[column];
    Encodings encodings = inheritance.Of(name, tonight);
    const bool is_new = encodings.empty();
    ColumnSample values{name, sample.columns[column], labels, rows};
    if (!is_new) values.comma = encodings[0].encoding.comma();
    if (values.comma == ColumnEncoding::UNCLEAR) values.comma = FindComma(values.values);
    if (is_new) {
      encodings = NewEncodings(values, given, hints.infers_types && !given.declared());
    } else if (given.declared()) {
      NJ_RETURN_IF_ERROR(CheckTypeIsKept(encodings[0], given));
      encodings[0].encoding.set_list_separator(given.list_separator());
    }
    const Passing passing = hints.infers_types && !given.declared()
                                ? JudgePassing(values, encodings[0].encoding, order)
                                : Passing{};
    for (bool first = true; auto& [feature_name, encoding] : encodings) {
      encoding.set_passing(passing.is_passing);
      encoding.mutable_runs()->Assign(passing.runs.begin(), passing.runs.end());
      encoding.set_source(found.source());
      encoding.set_optional(found.optional());
      encoding.set_dropout(found.dropout());
      if (encoding.type() == ColumnEncoding::WEEKDAY) NoteWeekdays(values, encoding);
      if (encoding.type() == ColumnEncoding::NUMBER) encoding.set_comma(values.comma);
      if (encoding.type() != ColumnEncoding::CATEGORY) {
        AllowWords(values, is_new, encoding);
      } else if (first && hints.infers_types && !given.declared() && !encoding.verbatim()) {
        encoding.set_spelling(FindSpelling(values.values));
        NJ_RETURN_IF_ERROR(CheckIdsAreWhole(values.values, name));
      }
      *(first ? spec.mutable_columns(column) : spec.add_columns()) = feature_name;
      *(first ? spec.mutable_encodings(column) : spec.add_encodings()) = encoding;
      first = false;
    }
  }
  return AddCrosses(hints.previous, spec);
}

absl::Status ResolveLabels(const TextSample& sample, pb::InputSpec& spec) {
  if (spec.format() == pb::InputSpec::RATINGS) return absl::OkStatus();
  if (!spec.trials().empty() && spec.positive().empty()) {
    if (spec.dialect().held_out()) return absl::OkStatus();
    spec.set_labels_are_rates(std::ranges::any_of(sample.labels,
                                                  [](const std::string& label) {
                                                    const std::optional<double> number =
                                                        ParseNumber(label, 1);
                                                    return number > 0 && number < 1;
                                                  }) &&
                              std::ranges::none_of(sample.labels, [](const std::string& label) {
                                return ParseNumber(label, kMaxRowWeight) > 1;
                              }));
    return absl::OkStatus();
  }
  const ClickReader reader(spec);
  std::map<std::string, double> counts;
  for (const std::string& label : sample.labels) {
    if (!label.empty()) ++counts[label];
  }
  double clicks = 0;
  double others = 0;
  double unknown = 0;
  double most_of_one = 0;
  for (const auto& [label, count] : counts) {
    const std::optional<float> click = reader.Read(label);
    if (click) clicks += *click * count;
    if (click) others += (1 - *click) * count;
    if (click || IsMissingNumber(label)) continue;
    unknown += count;
    most_of_one = std::max(most_of_one, count);
  }
  if (!spec.positive().empty() && clicks == 0 && counts.size() > 1 && !spec.dialect().held_out()) {
    Names seen;
    for (const auto& [label, count] : counts) seen.push_back(label);
    if (sample.share < 0.9) return absl::OkStatus();  // Clicks may be rare.
    return absl::InvalidArgumentError("no row has the label of --positive; the labels are " +
                                      ListNames(seen));
  }
  // Unknown labels that recur mean something, and skipping them could remove most of one class.
  const bool recur = most_of_one > 1 && counts.size() <= 100;
  const double allowed = spec.max_damaged_share() * (unknown + std::min(clicks, others));
  const double chance = sample.share < 0.9 ? 3 * std::sqrt(allowed) : 0;
  const bool two_classes = counts.size() == 2 && std::min(clicks, others) == 0;
  if (unknown <= allowed + chance || !(recur || two_classes)) return absl::OkStatus();
  return ExplainUnknownLabels(counts, unknown, static_cast<double>(sample.labels.size()), spec);
}

absl::Status CheckValuesFit(const TextSample& sample, const pb::InputSpec& spec) {
  constexpr size_t kFewestRowsToTell = 10;
  for (int column = 0; column < std::ssize(sample.columns); ++column) {
    ColumnEncoding strict = spec.encodings(column);
    if (spec.dialect().held_out())
      NJ_RETURN_IF_ERROR(CheckSpelling(sample.columns[column], strict));
    if (strict.declared() || strict.type() == ColumnEncoding::CATEGORY) continue;
    strict.set_declared(true);
    const ColumnEncoder encoder("", strict);
    const Names& values = sample.columns[column];
    const auto is_misfit = [&](const std::string& value) { return !encoder.Encode(value); };
    const size_t misfits = std::ranges::count_if(values, is_misfit);
    if (misfits < kFewestRowsToTell || 2 * misfits < values.size()) continue;
    absl::flat_hash_set<std::string> words;
    size_t numbers = 0;
    for (const std::string& value : values) {
      if (is_misfit(value)) {
        words.insert(value);
      } else if (!IsMissingNumber(value)) {
        ++numbers;
      }
    }
    if (words.size() <= kMostPlaceholders && numbers > 0) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "most values no longer have the type that the model learnt: %s. A new model can read the "
        "column with --categorical",
        encoder.Fault(*std::ranges::find_if(values, is_misfit))));
  }
  return absl::OkStatus();
}

std::vector<ColumnProfile> ProfileColumns(const TextSample& sample, const pb::InputSpec& spec) {
  std::vector<ColumnProfile> profiles;
  std::map<std::string, size_t> first_of_source;
  for (const ColumnEncoding& encoding : spec.encodings()) {
    if (encoding.type() == ColumnEncoding::CROSS) break;
    const size_t column =
        first_of_source.try_emplace(encoding.source(), profiles.size()).first->second;
    if (column < profiles.size()) {
      profiles.push_back(profiles[column]);
      continue;
    }
    ColumnEncoding read = encoding;
    read.clear_passing();
    const ColumnEncoder encoder("", read);
    const Feature empty = HashText(encoder.seed(), "");
    ColumnProfile& profile = profiles.emplace_back();
    absl::flat_hash_set<Feature> distinct;
    for (const std::string& value : sample.columns[column]) {
      ++profile.rows;
      if (encoder.Encode(value) == empty) {
        ++profile.empty;
      } else if (distinct.insert(encoder.EncodeCategory(value)).second && distinct.size() == 1) {
        profile.example = value;
      }
    }
    profile.distinct = distinct.size();
  }
  return profiles;
}

}  // namespace nightjar
