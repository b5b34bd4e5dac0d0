// The commands that read an exported model: eval, predict, explain and dump.

#include <absl/strings/str_cat.h>

#include <cstdio>

#include "cli/commands/commands.h"
#include "cli/commands/model_comparison.h"
#include "cli/commands/model_reports.h"
#include "cli/commands/piped_input.h"
#include "cli/submit/input_options.h"
#include "serving/predict/dump.h"
#include "serving/predict/score_files.h"

namespace nightjar {
namespace {

struct ModelOptions {
  std::string model;
  std::vector<std::string> others;
  std::vector<std::string> data;
  OptionTexts reading;
  Breakdown breakdown;
  Names with;
  std::optional<double> max_damaged;
  uint64_t row = 0;
  bool json = false;
};

absl::Status Print(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return absl::OkStatus();
  }
  return absl::ErrnoToStatus(errno, "cannot write the output");
}

absl::StatusOr<ScoredFiles> FilesOf(const ModelOptions& options, PipedInput& piped) {
  JobRequest request;
  for (const OptionInfo& option : InputOptions()) {
    if (!options.reading.contains(option.name)) continue;
    const absl::Status applied = option.apply(options.reading.at(option.name)[0], request);
    if (applied.ok()) continue;
    return absl::InvalidArgumentError(absl::StrCat("--", option.name, " ", applied.message()));
  }
  ScoredFiles files{options.data, request.job.input, options.max_damaged};
  if (files.paths.empty()) {
    if (isatty(STDIN_FILENO) != 0) {
      return absl::InvalidArgumentError("--data is required, unless rows are piped in");
    }
    files.paths = {"-"};
  }
  NJ_RETURN_IF_ERROR(piped.Copy(files.paths));
  return files;
}

absl::Status Eval(const ModelOptions& options) {
  PipedInput piped;
  NJ_ASSIGN_OR_RETURN(const ScoredFiles files, FilesOf(options, piped));
  Names models = options.others;
  models.insert(models.begin(), options.model);
  NJ_ASSIGN_OR_RETURN(const auto comparison, CompareModels(models, files, options.breakdown));
  return Print(FormatComparison(comparison, options.json));
}

absl::Status Predict(const ModelOptions& options) {
  PipedInput piped;
  NJ_ASSIGN_OR_RETURN(const ScoredFiles files, FilesOf(options, piped));
  return PredictFiles(options.model, files, options.with, Print);
}

absl::Status Explain(const ModelOptions& options) {
  PipedInput piped;
  NJ_ASSIGN_OR_RETURN(const ScoredFiles files, FilesOf(options, piped));
  if (options.row == 0) {
    NJ_ASSIGN_OR_RETURN(const ColumnShares shares, ShareEffects(options.model, files));
    return Print(FormatShares(shares, options.json));
  }
  NJ_ASSIGN_OR_RETURN(const auto record, ExplainRecord(options.model, files, options.row));
  return Print(FormatExplanation(record, options.json));
}

absl::Status Dump(const ModelOptions& options) { return DumpModel(options.model, Print); }

}  // namespace

void AddModelCommands(CLI::App& app) {
  const auto options = std::make_shared<ModelOptions>();
  const auto add = [&](const char* name, const char* summary, const char* example, auto action) {
    CLI::App* command =
        app.add_subcommand(name, summary)->footer(std::string("Example: ") + example);
    command->add_option("MODEL", options->model, "The model's folder: a path or a URL")->required();
    SetAction(command, [options, action] { return action(*options); });
    return command;
  };
  CLI::App* eval = add("eval", "Score a model on labelled data",
                       "nightjar eval model --data logs/held-out --json", Eval);
  CLI::App* predict = add("predict", "Print one prediction a line, in input order",
                          "nightjar predict model --data requests.tsv > predictions.txt", Predict);
  CLI::App* explain = add("explain", "Show how much each column matters, or explain one prediction",
                          "nightjar explain model --data logs/held-out --row 17", Explain);
  add("dump", "Print each non-zero weight as matrix, key and values", "nightjar dump model | head",
      Dump);
  for (CLI::App* command : {eval, predict, explain}) {
    command
        ->add_option("--data", options->data,
                     "Files, folders or URLs, in the model's format (default: standard input)")
        ->type_name("PATH");
    for (const OptionInfo& info : InputOptions()) {
      constexpr std::array kReading{"columns", "header", "separator", "quote"};
      if (std::ranges::count(kReading, info.name) == 0) continue;
      const auto keep = [options, name = info.name](const std::string& text) {
        options->reading[name] = {text};
      };
      command->add_option_function<std::string>("--" + info.name, keep, info.help)
          ->type_name(info.placeholder);
    }
  }
  eval->add_option("--max-damaged", options->max_damaged,
                   "Fail above this share of damaged lines (default: as in training)")
      ->type_name("SHARE")
      ->check(CLI::Range(0.0, 1.0).description(""));
  eval->add_option("OTHER", options->others, "Models to compare with it, on the same rows");
  const auto add_columns = [](CLI::App* command, const char* name, Names& to, const char* help) {
    command->add_option(name, to, help)->type_name("A,B")->delimiter(',')->allow_extra_args(false);
  };
  add_columns(eval, "--by", options->breakdown.by,
              "Also score each combination of these columns' values, with numbers in buckets");
  eval->add_option("--group", options->breakdown.group,
                   "Also give the mean AUC within this column's values, such as requests")
      ->type_name("COL");
  add_columns(predict, "--with", options->with, "Print these columns before the predictions");
  eval->add_flag("--json", options->json, "Print the scores as JSON");
  explain->add_option("--row", options->row, "Explain the prediction for this row, counted from 1")
      ->type_name("N")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
  explain->add_flag("--json", options->json, "Print it as JSON");
}

}  // namespace nightjar
