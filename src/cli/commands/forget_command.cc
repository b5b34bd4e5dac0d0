// `nightjar forget`: see cli/forget/forget.h.

#include <absl/strings/str_format.h>
#include <absl/strings/strip.h>

#include <fstream>
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/forget/forget.h"
#include "data/input/encode/values.h"
#include "io/blob/final_slash.h"

namespace nightjar {
namespace {

struct ForgetOptions {
  std::string model;
  std::string column;
  std::string values;
};

absl::StatusOr<std::vector<std::string>> ReadValues(const std::string& path) {
  std::ifstream file;
  if (path != "-") file.open(path);
  std::istream& lines = path == "-" ? std::cin : file;
  std::vector<std::string> values;
  for (std::string line; std::getline(lines, line);) {
    const std::string text(absl::StripSuffix(absl::StripPrefix(line, "\xEF\xBB\xBF"), "\r"));
    const std::string_view value = WithoutPadding(text);
    if (!value.empty()) values.emplace_back(value);
    // Quotes may be a CSV writer's or the value's own, and a wrong guess would forget nothing.
    if (value.size() > 2 && value.starts_with('"') && value.ends_with('"')) {
      return absl::InvalidArgumentError(path + " has quotes. Give one bare value on each line");
    }
    if (value.find('\0') != value.npos) {
      return absl::InvalidArgumentError(path + " is not plain text, with one value on each line");
    }
  }
  if (!lines.eof()) return absl::InvalidArgumentError("cannot read " + path);
  return values;
}

absl::Status RunForget(const ForgetOptions& options) {
  NJ_ASSIGN_OR_RETURN(const std::vector<std::string> values, ReadValues(options.values));
  if (values.empty()) {
    absl::PrintF("%s lists no values, so the model is unchanged.\n", options.values);
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const Forgetting done,
                      Forget(WithoutFinalSlash(options.model), options.column, values));
  absl::PrintF("Forgot %d values of '%s'.\n%7s  %s\n", values.size(), options.column, "VERSION",
               "ROWS REMOVED");
  uint64_t all = 0;
  for (const auto& [number, rows] : done.removed_rows) {
    absl::PrintF("%7d  %d\n", number, rows);
    all += rows;
  }
  if (all == 0) {
    absl::PrintF(
        "No version had weights for them. They may be too rare, forgotten already, or "
        "spelt otherwise in the logs.\n");
  }
  if (done.has_hashed_keys) absl::PrintF("A value that shared a hashed weight has lost it too.\n");
  if (done.has_shared_keys) {
    absl::PrintF("Equal values of the columns that share its table are forgotten too.\n");
  }
  absl::PrintF(
      "Their rows' influence on other weights stays, and so do copies and exports of the model,\n"
      "and the state of unfinished jobs. A later job learns the values again if its logs have "
      "them.\n");
  return absl::OkStatus();
}

}  // namespace

void AddForgetCommand(CLI::App& app) {
  const auto options = std::make_shared<ForgetOptions>();
  CLI::App* command =
      app.add_subcommand("forget", "Remove some values, such as users, from every kept version");
  command->add_option("MODEL", options->model, "The model's folder: a path or a URL")->required();
  command->add_option("--column", options->column, "The category or list that has the values")
      ->type_name("COL")
      ->required();
  command->add_option("--values", options->values, "One value on each line; - is standard input")
      ->type_name("FILE")
      ->required();
  command->footer("Example: nightjar forget models/clicks --column user --values deleted.txt");
  SetAction(command, [options] { return RunForget(*options); });
}

}  // namespace nightjar
