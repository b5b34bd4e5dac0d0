#include "cli/submit/input_options.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "cli/submit/borrowed_tables.h"
#include "cli/submit/hashed_vectors.h"
#include "cli/submit/held_out_readings.h"
#include "cli/submit/label_options.h"
#include "cli/submit/option_values.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/repeated_indices.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"
#include "data/input/plan/label_scales.h"
#include "data/input/schema/absent_columns.h"
#include "learn/models/model_kind.h"
#include "learn/models/torch/kind.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

using ApplyInput = decltype(OptionInfo::apply);

// `place` gives the string that receives one word.
ApplyInput Word(std::string* (pb::InputSpec::*place)()) {
  return [=](const std::string& text, JobRequest& request) {
    *(request.job.input.*place)() = text;
    return absl::OkStatus();
  };
}

// Shells and job files make control characters hard to type.
std::string SeparatorNamed(const std::string& text) {
  if (text == "\\t" || text == "tab") return "\t";
  if (text == "\\001" || text == "\\x01" || text == "\\u0001" || text == "^A") return "\x01";
  if (text == "\\002" || text == "\\x02" || text == "\\u0002" || text == "^B") return "\x02";
  if (text == "comma") return ",";
  return text == "space" ? " " : text;
}

absl::Status SetSeparator(const std::string& text, JobRequest& request) {
  const std::string separator = SeparatorNamed(text);
  if (separator.find_first_of("\"\\\r\n") != std::string::npos) {
    return absl::InvalidArgumentError("cannot hold a quote, a backslash or the end of a line");
  }
  request.job.input.mutable_dialect()->set_separator(separator);
  request.job.input.mutable_dialect()->set_separator_given(true);
  return absl::OkStatus();
}

absl::Status SetQuote(const std::string& text, JobRequest& request) {
  NJ_ASSIGN_OR_RETURN(const auto quote,
                      ParseChoice<pb::Dialect::Quote>(text, {{"double", pb::Dialect::DOUBLE},
                                                             {"backslash", pb::Dialect::BACKSLASH},
                                                             {"escaped", pb::Dialect::ESCAPED},
                                                             {"none", pb::Dialect::NONE}}));
  request.job.input.mutable_dialect()->set_quote(quote);
  request.job.input.mutable_dialect()->set_quote_given(true);
  return absl::OkStatus();
}

absl::Status SetDay(const std::string& text, JobRequest& request) {
  const std::optional<uint32_t> day = ParseDay(text);
  if (!day) return absl::InvalidArgumentError("expected a date like 2024-01-31");
  request.job.input.set_day(*day);
  return absl::OkStatus();
}

absl::Status SetHeader(const std::string& text, JobRequest& request) {
  const std::string word = text == "true" ? "yes" : text == "false" ? "no" : text;  // From TOML.
  NJ_ASSIGN_OR_RETURN(
      const auto header,
      ParseChoice<pb::Dialect::Header>(word, {{"yes", pb::Dialect::YES}, {"no", pb::Dialect::NO}}));
  request.job.input.mutable_dialect()->set_header(header);
  return absl::OkStatus();
}

absl::Status SetRepeats(const std::string& text, JobRequest& request) {
  NJ_ASSIGN_OR_RETURN(const auto repeats,
                      ParseChoice<pb::InputSpec::Repeats>(
                          text, {{"sum", pb::InputSpec::SUM}, {"once", pb::InputSpec::ONCE}}));
  request.job.input.set_repeats(repeats);
  return absl::OkStatus();
}

// A series keeps its first night's rule, since its weights and its rows' hashes depend on it.
absl::Status InheritRepeats(const pb::InputSpec& previous, pb::InputSpec& spec) {
  if (spec.repeats() == pb::InputSpec::UNSTATED) spec.set_repeats(previous.repeats());
  const bool was_once = previous.repeats() == pb::InputSpec::ONCE;
  if (was_once == (spec.repeats() == pb::InputSpec::ONCE)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      std::string("cannot start from the model of --init: it was trained with --repeats ") +
      (was_once ? "once" : "sum") + ". Another rule needs a new model");
}

// An empty name keeps its place, and leaves that field out.
absl::Status AddFieldNames(const std::string& text, JobRequest& request) {
  for (const auto name : absl::StrSplit(text, ',')) {
    request.job.input.add_field_names(std::string(name));
  }
  return absl::OkStatus();
}

absl::Status AddCategory(const std::string& text, JobRequest& request) {
  pb::InputSpec& input = request.job.input;
  const size_t colon = text.rfind(':');
  const std::string kind = colon == std::string::npos ? "" : text.substr(colon + 1);
  const std::string name = kind == "number" || kind == "text" ? text.substr(0, colon) : text;
  input.add_categorical(name);
  if (kind == "number") input.add_number_categories(name);
  if (kind == "text") input.add_text_categories(name);
  return absl::OkStatus();
}

absl::Status AddList(const std::string& text, JobRequest& request) {
  const size_t colon = text.find(':');
  if (colon == 0 || colon == std::string::npos || colon + 1 == text.size()) {
    return absl::InvalidArgumentError(
        "takes a column and the separator of its items, as in tags:,");
  }
  (*request.job.input.mutable_lists())[text.substr(0, colon)] =
      SeparatorNamed(text.substr(colon + 1));
  return absl::OkStatus();
}

absl::Status SetDamagedShare(const std::string& text, JobRequest& request) {
  NJ_ASSIGN_OR_RETURN(const double share, ParseReal(text, 0, 1));
  request.job.input.set_max_damaged_share(share);
  return absl::OkStatus();
}

absl::Status SetMaxWeight(const std::string& text, JobRequest& request) {
  NJ_ASSIGN_OR_RETURN(const double weight, ParseReal(text, 1e-9, 1e16));
  request.job.input.set_max_weight(weight);
  return absl::OkStatus();
}

// Rows that the model has seen may be from before a column was dropped, and tomorrow's will lack
// it. A series that accepts overlap as a rule, as for a sliding window, shows no such thing by it.
// Returns the names that it adds to those to ignore.
std::vector<std::string> IgnoreDroppedColumns(const pb::InputSpec& previous, pb::InputSpec& spec) {
  std::vector<std::string> added;
  const NameIndex learnt(LearntColumns(previous));
  for (const pb::AbsentColumn& column : previous.absent()) {
    const std::string& name = column.encoding().source();
    if (column.left_with_overlap() || column.encoding().type() == pb::ColumnEncoding::CROSS ||
        spec.format() != pb::InputSpec::CSV || learnt.IsNamedIn(name, spec.ignore())) {
      continue;
    }
    spec.add_ignore(name);
    added.push_back(name);
  }
  return added;
}

// A module with a cross is given every column, as a category. If it has learnt nothing from the
// column that --event-time now names, that may become a time.
void UntypeUnusedTime(const pb::ModuleSpec& module, const std::string& time,
                      pb::InputSpec& previous) {
  const NameIndex columns({previous.columns().begin(), previous.columns().end()});
  const std::optional<uint32_t> place = time.empty() ? std::nullopt : columns.Find(time);
  if (!place) return;
  const auto names_it = [&](const auto& names) {
    return std::ranges::any_of(
        names, [&](const std::string& name) { return columns.Find(name) == place; });
  };
  pb::ColumnEncoding& encoding = *previous.mutable_encodings(static_cast<int>(*place));
  if (encoding.type() == pb::ColumnEncoding::CATEGORY &&
      std::ranges::none_of(module.tables(),
                           [&](const auto& table) { return names_it(table.columns()); }) &&
      std::ranges::none_of(previous.encodings(),
                           [&](const auto& other) { return names_it(other.crossed()); })) {
    encoding.set_untyped(true);
  }
}

}  // namespace

std::vector<OptionInfo> InputOptions() {
  using enum OptionInfo::Kind;
  using Spec = pb::InputSpec;
  return {
      {"Input", "label", "COL",
       "The column to predict. deep and modules take several: COL[:given=LABEL][:loss=NAME]",
       kRepeated,
       [](const std::string& text, JobRequest& request) {
         return AddLabelOption(text, request.job.input);
       }},
      {"Input", "positive", "A,B", "The labels that mean a click; any other means none", kNames,
       Word(&Spec::add_positive)},
      {"Input", "trials", "COL",
       "csv: the impressions that a row sums; its label counts the clicks", kValue,
       Word(&Spec::mutable_trials)},
      {"Input", "weight", "COL", "csv: the column that holds each row's weight", kValue,
       Word(&Spec::mutable_weight)},
      {"Input", "id", "A,B",
       "The columns that name a row in all nights, so that a repeat is certain", kNames,
       Word(&Spec::add_id)},
      {"Input", "features", "A,B", "csv: the only columns to use; ratings: the user and the item",
       kNames, Word(&Spec::add_features)},
      {"Input", "ignore", "A,B", "csv: columns to leave out", kNames, Word(&Spec::add_ignore)},
      {"Input", "numeric", "A,B", "csv: columns of numbers, to be bucketed", kNames,
       Word(&Spec::add_numeric)},
      {"Input", "categorical", "A,B",
       "csv: columns of categories. Under A:number 4.10 is 4.1; A:text takes no typed numbers",
       kNames, AddCategory},
      {"Input", "timestamp", "A,B", "csv: columns of times, which give the hour and the weekday",
       kNames, Word(&Spec::add_timestamps)},
      {"Input", "event-time", "COL",
       "csv: the column that says when each row happened (the latest of the times)", kValue,
       Word(&Spec::mutable_event_time)},
      {"Input", "day", "DATE", "The day of rows that do not say, as YYYY-MM-DD (from the paths)",
       kValue, SetDay},
      {"Input", "list", "COL:SEP", "csv: a column that holds several values; repeatable", kRepeated,
       AddList},
      {"Input", "vector", "A,B", "deep: columns that hold lists of floats, all of one length",
       kNames, Word(&Spec::add_vectors)},
      {"Input", "cross", "A:B", "Makes the combination of these columns a feature too; repeatable",
       kRepeated, Word(&Spec::add_crosses)},
      {"Input", "share", "A,B",
       "deep: equal values of these columns have one embedding; repeatable", kRepeated,
       Word(&Spec::add_shares)},
      {"Input", "repeats", "sum|once", "libsvm: how an index counts that a row repeats (sum)",
       kValue, SetRepeats},
      {"Input", "columns", "A,B", "The columns of files that have no header", kRepeated,
       AddFieldNames},
      {"Input", "header", "yes|no", "Whether the first line of each file is a header", kValue,
       SetHeader},
      {"Input", "separator", "X", "What separates fields, such as , or tab", kValue, SetSeparator},
      {"Input", "quote", "NAME", "How fields are quoted: double, backslash, escaped or none",
       kValue, SetQuote},
      {"Input", "max-damaged", "SHARE",
       "Fail above this share of damaged lines (0.01; 0 with --weight or --trials)", kValue,
       SetDamagedShare},
      {"Input", "max-weight", "W",
       "With --weight or --trials: the most clicks that a torn line can have held", kValue,
       SetMaxWeight},
  };
}

absl::Status CheckInputOptions(const pb::InputSpec& input) {
  const auto refuse = [](const char* message) { return absl::InvalidArgumentError(message); };
  if (input.repeats() != pb::InputSpec::UNSTATED && input.format() != pb::InputSpec::LIBSVM) {
    return refuse("--repeats is for --format libsvm");
  }
  if (input.has_max_weight() && input.weight().empty() && input.trials().empty()) {
    return refuse("--max-weight needs --weight or --trials");
  }
  if (input.format() == pb::InputSpec::CSV) {
    return input.label().empty() ? refuse("--format csv needs --label") : absl::OkStatus();
  }
  const bool ratings = input.format() == pb::InputSpec::RATINGS;
  if (!(input.weight().empty() && input.trials().empty() && input.ignore().empty() &&
        input.numeric().empty() && input.categorical().empty() && input.timestamps().empty() &&
        input.lists().empty() && input.vectors().empty() &&
        (ratings || input.features().empty()))) {
    return refuse(
        "--features, --ignore, --numeric, --categorical, --timestamp, --list, --vector, "
        "--trials and --weight are for --format csv or parquet");
  }
  if (!input.crosses().empty() && input.format() != pb::InputSpec::CRITEO) {
    return refuse("--cross is for --format csv and criteo");
  }
  if (!input.shares().empty() && input.format() != pb::InputSpec::CRITEO) {
    return refuse("--share is for --format csv, parquet and criteo");
  }
  if (ratings && !input.features().empty() && input.features_size() != 2) {
    return refuse("for ratings, --features names two columns: the user and the item");
  }
  if (ratings && !input.positive().empty()) return refuse("--positive is for clicks, not ratings");
  if (input.format() == pb::InputSpec::LIBSVM && !input.id().empty()) {
    return refuse("libsvm has no columns: leave out --id");
  }
  if (input.format() == pb::InputSpec::LIBSVM &&
      (!input.label().empty() || !input.field_names().empty() || input.has_dialect())) {
    return refuse(
        "libsvm has no columns: leave out --label, --columns, --header, --separator and --quote");
  }
  return absl::OkStatus();
}

absl::Status CheckRepeatsAreStated(const JobOptions& options, const InputSurvey& train) {
  // A warm start cannot change the rule, and a count or a custom worker sees each entry anyway.
  if (train.spec.format() != pb::InputSpec::LIBSVM ||
      train.spec.repeats() != pb::InputSpec::UNSTATED || !options.init.empty() ||
      options.model == pb::JobSpec::COUNT || HasCustomWorker(options.model)) {
    return absl::OkStatus();
  }
  // Hashed features collide now and then, which makes no difference. What counts is how much longer
  // the sums make the rows, in squares.
  const Rows& sample = train.sample;
  double summed = 0;
  double once = 0;
  for (uint32_t begin = 0; const uint32_t end : sample.row_ends) {
    absl::flat_hash_map<Feature, double> counts;
    for (; begin < end; ++begin) ++counts[sample.features[begin]];
    for (const auto& [index, count] : counts) summed += count * count;
    once += static_cast<double>(counts.size());
  }
  if (summed <= 1.1 * once) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat(RowsWithRepeats(sample), " of ", sample.size(),
                   " sampled rows repeat an index, as in 7:1 7:1. If that means 7:2, give "
                   "--repeats sum. If it means 7:1, give --repeats once"));
}

absl::Status SurveyJobInput(const JobOptions& options, InputSurvey& train, InputSurvey& eval) {
  const ModelTraits traits = KindOf(options.model).traits();
  SchemaHints hints{
      .infers_types = traits.infers_types,
      .keeps_texts = !traits.infers_types && !traits.has_network,
      .parquet = options.parquet,
      .keeps_places = traits.custom_worker,
      .finds_by_name = options.model == pb::JobSpec::TORCH,
      .tags_items = traits.has_network || (!traits.custom_worker && !options.matrix_tables.empty()),
      .octave_bits = traits.octave_bits};
  if (!options.input.shares().empty() && !traits.has_network) {
    return absl::InvalidArgumentError("--share is for --model deep");
  }
  if (!options.input.vectors().empty() && !traits.has_network) {
    return absl::InvalidArgumentError("--vector is for --model deep");
  }
  const bool is_warm = !options.init.empty();
  pb::JobSpec previous;
  NJ_ASSIGN_OR_RETURN(const std::optional<pb::InputSpec> lent, EncodingsOfLender(options));
  if (lent) hints.previous = &*lent;
  if (is_warm) {
    NJ_ASSIGN_OR_RETURN(previous, ReadModelJob(options.init));
    hints.previous = &previous.input();
  }
  const bool overlaps = std::ranges::count(options.accept, "overlap") > 0;
  pb::InputSpec spec = options.input;
  if (is_warm) NJ_RETURN_IF_ERROR(InheritRepeats(previous.input(), spec));
  if (is_warm) NJ_RETURN_IF_ERROR(InheritOutputs(previous.input(), spec));
  if (options.model == pb::JobSpec::TORCH) {
    NJ_RETURN_IF_ERROR(AddEventTime(options.module, previous.input(), spec));
    UntypeUnusedTime(options.module, spec.event_time(), *previous.mutable_input());
  }
  hints.has_day_levels = HasLevelTable(options.model, spec);
  if (!hints.has_day_levels && (!spec.event_time().empty() || spec.day() > 0)) {
    return absl::InvalidArgumentError(
        "--event-time and --day are for --model lr, fm and deep. A PyTorch module takes --day "
        "only beside --event-time");
  }
  const std::vector<std::string> dropped =
      overlaps ? IgnoreDroppedColumns(previous.input(), spec) : std::vector<std::string>();
  // Tonight's files may write their amounts otherwise, which MeasureOutputs finds out.
  pb::InputSpec unmarked = spec;
  for (pb::Output& output : *unmarked.mutable_outputs()) output.clear_marks();
  NJ_ASSIGN_OR_RETURN(train, SurveyInput(options.data, unmarked, Labels::kRequired, hints));
  *train.spec.mutable_outputs() = spec.outputs();
  NJ_RETURN_IF_ERROR(CheckNoVectorIsHashed(options, &previous.input(), train));
  const bool accepts_placeholders = std::ranges::any_of(
      options.accept,
      [](const std::string& check) { return check == "calibration" || check == "all"; });
  const bool is_sorted_by_first = train.sorted_by_label;
  if (train.estimated_rows > 0) NJ_RETURN_IF_ERROR(MeasureOutputs(train, accepts_placeholders));
  // --level latest says that the rows are in the order of time, so a further label's runs are
  // those of sessions, and no reason to mix the input.
  if (options.latest_level.value_or(false)) train.sorted_by_label = is_sorted_by_first;
  if (IsAmount(OutputOf(spec, 0)) && (!is_warm || train.sample.skipped > 0)) {
    // The survey has had no scale to read the first label with, or has skipped those like 1,534.
    *spec.mutable_outputs() = train.spec.outputs();
    const bool is_sorted = train.sorted_by_label;  // Perhaps by a further label.
    NJ_ASSIGN_OR_RETURN(train, SurveyInput(options.data, spec, Labels::kRequired, hints));
    train.sorted_by_label = train.sorted_by_label || is_sorted;
  }
  if (lent) train.spec.clear_absent();
  const NameIndex columns(ColumnsOfInput(train.spec));
  for (const std::string& name : dropped) {
    if (std::ranges::count(train.spec.unused_columns(), columns.Resolve(name)) == 0) continue;
    spdlog::warn(
        "the column {} was dropped from the model, and stays out. A job without --accept "
        "overlap would bring it back",
        Excerpt(name));
  }
  for (pb::AbsentColumn& column : *train.spec.mutable_absent()) {
    if (!IsAbsent(column.name(), previous.input())) column.set_left_with_overlap(overlaps);
  }
  if (train.estimated_rows == 0) return absl::InvalidArgumentError(kDataHoldsNoRows);
  if (options.eval.empty()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(eval, SurveyInput(options.eval, train.spec));
  if (eval.estimated_rows > 0) NJ_RETURN_IF_ERROR(CheckHasLabels(eval));
  eval.indexes.clear();  // Workers read the gate's places, and could not reach the survey's points.
  if (eval.estimated_rows == 0) return absl::InvalidArgumentError("--eval holds no rows");
  return CheckHeldOutReadings(train, eval, options.init);
}

}  // namespace nightjar
