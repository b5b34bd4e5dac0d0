#include "data/input/plan/summary.h"
#include "data/input/encode/repeated_indices.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"
#include "data/input/schema/added_features.h"
#include "job/outputs.h"

namespace nightjar {
namespace {

// Without its quotes, but still harmless to a terminal.
std::string Printable(std::string_view name) {
  const std::string quoted = Excerpt(name);
  return quoted.substr(1, quoted.size() - 2);
}

std::string FirstFew(Names names) {
  constexpr size_t kShown = 5;
  if (names.size() > kShown) {
    names.resize(kShown);
    names.emplace_back("...");
  }
  return absl::StrJoin(names, ", ");
}

std::string FormatLine(const InputSurvey& survey) {
  const pb::InputSpec& spec = survey.spec;
  const auto lower = [](const std::string& name) { return absl::AsciiStrToLower(name); };
  const bool parquet = !survey.texts.empty() && survey.texts[0].storage == FileText::kParquet;
  std::string format = lower(pb::InputSpec::Format_Name(spec.format()));
  if (parquet) format = spec.format() == pb::InputSpec::CSV ? "parquet" : format + " as parquet";
  std::string line = absl::StrFormat(
      "%s: about %d rows of %s in %d file%s", spec.dialect().held_out() ? "Held out" : "Input",
      survey.estimated_rows, format, survey.files.size(), survey.files.size() == 1 ? "" : "s");
  if (spec.format() != pb::InputSpec::LIBSVM && !parquet) {
    absl::StrAppend(&line, ", separator ", Excerpt(spec.dialect().separator()), ", quote ",
                    lower(pb::Dialect::Quote_Name(spec.dialect().quote())));
  }
  const Rows& sample = survey.sample;
  double sum = 0;
  double weight = 0;
  for (size_t row = 0; row < sample.size(); ++row) {
    const double own = sample.weights.empty() ? 1 : sample.weights[row];
    sum += own * sample.labels[row];
    weight += own;
  }
  if (!spec.label().empty()) absl::StrAppend(&line, ", label ", Printable(spec.label()));
  if (weight > 0 && spec.format() == pb::InputSpec::RATINGS) {
    absl::StrAppendFormat(&line, ", mean rating %.3g", sum / weight);
  } else if (weight > 0 && IsAmount(OutputOf(spec, 0))) {
    absl::StrAppendFormat(&line, ", mean %.3g", AmountAt(spec.outputs(0), sum / weight));
  } else if (weight > 0) {
    absl::StrAppendFormat(&line, ", %.3g%% clicks", 100 * sum / weight);
  }
  return line + "\n";
}

std::string TypesLine(const pb::InputSpec& spec) {
  std::map<pb::ColumnEncoding::Type, Names> of_type;
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    const bool is_cross = encoding.type() == pb::ColumnEncoding::CROSS;
    if (encoding.added()) continue;
    of_type[encoding.type()].push_back(
        Printable(is_cross ? absl::StrJoin(encoding.crossed(), ":") : encoding.source()));
  }
  Names parts;
  for (const auto& [type, names] : of_type) {
    parts.push_back(absl::StrFormat("%d %s (%s)", names.size(), TypeName(type), FirstFew(names)));
  }
  return parts.empty() ? "" : "Columns: " + absl::StrJoin(parts, "; ") + "\n";
}

// Of a category's values or a list's items, such as the numbers of an embedding.
bool HardlyRepeat(const pb::ColumnEncoding& encoding, const ColumnProfile& profile) {
  const auto hardly = [](uint64_t distinct, uint64_t values) {
    constexpr uint64_t kFewestValuesToTell = 100;
    return values >= kFewestValuesToTell && 10 * distinct > 9 * values;
  };
  if (encoding.type() == pb::ColumnEncoding::CATEGORY) {
    return hardly(profile.distinct, profile.rows - profile.empty);
  }
  const absl::flat_hash_set<Feature> items(profile.items.begin(), profile.items.end());
  return hardly(items.size(), profile.items.size());
}

// What the user may want to change.
std::string Notes(const InputSurvey& survey) {
  Names unique;
  Names lacking;
  Names passing;
  Names mixed;
  Names added;
  Names last_cuts;
  for (int column = 0; column < std::ssize(survey.columns); ++column) {
    const pb::ColumnEncoding& encoding = survey.spec.encodings(column);
    const ColumnProfile& profile = survey.columns[column];
    if (encoding.added()) {
      const std::string& name = survey.spec.columns(column);
      (name.ends_with(NameOfCuts("", kMostSetsOfCuts)) ? last_cuts : added)
          .push_back(Printable(name));
      continue;
    }
    if (encoding.optional() && profile.empty > 0) lacking.push_back(Printable(encoding.source()));
    if (encoding.any_text() && !encoding.declared()) mixed.push_back(Printable(encoding.source()));
    if (encoding.passing()) {
      passing.push_back(Printable(survey.spec.columns(column)));
      continue;
    }
    if (survey.spec.format() == pb::InputSpec::CSV && HardlyRepeat(encoding, profile)) {
      unique.push_back(Printable(encoding.source()));
    }
  }
  std::string notes;
  if (!unique.empty()) {
    absl::StrAppend(&notes, "The values of ", FirstFew(unique),
                    " hardly repeat in the sample, and a value seen once teaches nothing. "
                    "See --list, --numeric and --ignore.\n");
  }
  if (!passing.empty()) {
    absl::StrAppend(&notes, "Nothing is learnt from ", FirstFew(passing),
                    ", whose values pass with time. If they come back, declare the type with "
                    "--categorical or --numeric.\n");
  }
  if (!added.empty()) {
    absl::StrAppend(&notes, "The series has gained ", FirstFew(added),
                    ", for values that its earlier features could not tell apart.\n");
  }
  if (!last_cuts.empty()) {
    absl::StrAppend(&notes, "No more cuts are added after ", FirstFew(last_cuts),
                    ". If that number drifts on, leave it out with --ignore, or train anew.\n");
  }
  if (!mixed.empty()) {
    absl::StrAppend(&notes, "There is other text among the values of ", FirstFew(mixed),
                    ", and each text is a category. With --numeric or --timestamp it is damage.\n");
  }
  if (std::ranges::any_of(survey.spec.encodings(), &pb::ColumnEncoding::one_day) &&
      !survey.spec.dialect().held_out()) {
    notes += "Weekdays are told apart once one job's input spans more than two of them.\n";
  }
  if (!lacking.empty()) {
    absl::StrAppend(&notes, "Some files lack ", FirstFew(lacking), ", read there as empty.\n");
  }
  if (const pb::InputSpec& spec = survey.spec; spec.format() == pb::InputSpec::LIBSVM &&
                                               spec.repeats() == pb::InputSpec::UNSTATED &&
                                               !spec.dialect().held_out()) {
    if (const size_t rows = RowsWithRepeats(survey.sample); rows > 0) {
      absl::StrAppendFormat(
          &notes,
          "Warning: %d of %d sampled rows repeat an index, whose values are added up. "
          "If the repeats mean nothing, give --repeats once. If they are counts, give --repeats "
          "sum.\n",
          rows, survey.sample.size());
    }
  }
  if (survey.sample.skipped > 0) {
    absl::StrAppendFormat(&notes, "%d of %d sampled lines are damaged.\n", survey.sample.skipped,
                          survey.sample.skipped + survey.sample.size());
  }
  return notes;
}

}  // namespace

std::string SummarizeInput(const InputSurvey& survey) {
  return FormatLine(survey) + TypesLine(survey.spec) + Notes(survey);
}

std::string DescribeInput(const InputSurvey& survey) {
  const pb::InputSpec& spec = survey.spec;
  if (survey.columns.empty()) return SummarizeInput(survey);
  Names names;
  size_t width = std::string_view("column").size();
  for (int column = 0; column < spec.columns_size(); ++column) {
    std::string& name = names.emplace_back(Printable(spec.columns(column)));
    const std::string& source = spec.encodings(column).source();
    if (column < std::ssize(survey.columns) && !spec.columns(column).starts_with(source))
      name += " (" + Printable(source) + ")";
    width = std::max(width, name.size());
  }
  std::string text = FormatLine(survey);
  absl::StrAppendFormat(&text, "In a sample of %d rows:\n  %-*s  %-8s  %8s  %6s  %s\n",
                        survey.columns[0].rows, width, "column", "type", "distinct", "empty",
                        "example");
  for (int column = 0; const ColumnProfile& profile : survey.columns) {
    const auto rows = static_cast<double>(std::max<uint64_t>(profile.rows, 1));
    absl::StrAppendFormat(&text, "  %-*s  %-8s  %8d  %5.1f%%  %s\n", width, names[column],
                          TypeName(spec.encodings(column).type()), profile.distinct,
                          100 * static_cast<double>(profile.empty) / rows,
                          Printable(profile.example));
    ++column;
  }
  for (const std::string& cross : std::span(names).subspan(survey.columns.size())) {
    absl::StrAppendFormat(&text, "  %-*s  cross\n", width, cross);
  }
  return text + Notes(survey);
}

}  // namespace nightjar
