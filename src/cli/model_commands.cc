// The commands that read an exported model: eval, predict and dump.

#include <absl/strings/str_cat.h>

#include <cstdio>

#include "cli/commands.h"
#include "predict/dump.h"
#include "predict/score_files.h"
#include "submit/input_options.h"

namespace nightjar {
namespace {

struct ModelOptions {
  std::string model;
  std::vector<std::string> data;
  OptionTexts reading;
  bool json = false;
};

absl::Status Print(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return absl::OkStatus();
  }
  return absl::ErrnoToStatus(errno, "cannot write the output");
}

absl::StatusOr<ScoredFiles> FilesOf(const ModelOptions& options) {
  JobRequest request;
  for (const OptionInfo& option : InputOptions()) {
    if (!options.reading.contains(option.name)) continue;
    const absl::Status applied = option.apply(options.reading.at(option.name)[0], request);
    if (applied.ok()) continue;
    return absl::InvalidArgumentError(absl::StrCat("--", option.name, " ", applied.message()));
  }
  return ScoredFiles{options.data, request.job.input};
}

absl::Status Eval(const ModelOptions& options) {
  NJ_ASSIGN_OR_RETURN(const ScoredFiles files, FilesOf(options));
  NJ_ASSIGN_OR_RETURN(const Metrics metrics, EvaluateFiles(options.model, files));
  return Print((options.json ? ToJson(metrics) : Describe(metrics)) + "\n");
}

absl::Status Predict(const ModelOptions& options) {
  NJ_ASSIGN_OR_RETURN(const ScoredFiles files, FilesOf(options));
  return PredictFiles(options.model, files, Print);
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
  add("dump", "Print each non-zero weight as matrix, key and values", "nightjar dump model | head",
      Dump);
  for (CLI::App* command : {eval, predict}) {
    command->add_option("--data", options->data, "Files, folders or URLs, in the model's format")
        ->type_name("PATH")
        ->required();
    for (const OptionInfo& info : InputOptions()) {
      if (info.name != "columns" && info.name != "separator" && info.name != "quote") continue;
      const auto keep = [options, name = info.name](const std::string& text) {
        options->reading[name] = {text};
      };
      command->add_option_function<std::string>("--" + info.name, keep, info.help)
          ->type_name(info.placeholder);
    }
  }
  eval->add_flag("--json", options->json, "Print the scores as JSON");
}

}  // namespace nightjar
