// The commands that list and choose a model's versions: versions, rollback and promote.

#include <absl/strings/str_format.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/commands/model_metrics.h"
#include "cli/submit/young_series.h"
#include "io/blob/blob.h"
#include "registry/model_io/version_list.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

struct VersionOptions {
  std::string model;
  std::optional<uint32_t> number;
  bool json = false;
};

void PrintTable(const ModelFolder& folder, nlohmann::ordered_json list) {
  constexpr char kRow[] = "%7s  %-11s  %-20s  %6s  %12s  %s\n";
  absl::PrintF(kRow, "VERSION", "STATE", "FINISHED", "PARENT", "ROWS", "HELD-OUT LOSS");
  const auto text = [](const nlohmann::ordered_json& value) {
    return value.is_null() ? "-" : value.is_string() ? value.get<std::string>() : value.dump();
  };
  for (auto& entry : list) {
    const Manifest& version = *folder.Find(entry["version"]);
    absl::PrintF(kRow, text(entry["version"]), text(entry["state"]), text(entry["finished"]),
                 version.parent_number != 0 ? std::to_string(version.parent_number) : "-",
                 text(entry["rows_trained"]),
                 version.loss ? absl::StrFormat("%.5f", *version.loss) : "-");
    for (const Refusal& refusal : version.refusals) {
      absl::PrintF("%9s%s %s: %s\n", "", version.promoted ? "promoted despite" : "refused by",
                   refusal.check, refusal.reason);
    }
    if (!entry["damage"].is_null()) absl::PrintF("%9s%s\n", "", text(entry["damage"]));
  }
}

absl::Status ListKeptVersions(const VersionOptions& options) {
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(options.model));
  NJ_ASSIGN_OR_RETURN(const nlohmann::ordered_json list, DescribeVersions(folder));
  if (list.empty()) {
    return folder.damage().ok() ? absl::NotFoundError("no model in " + options.model)
                                : folder.damage();
  }
  if (options.json) {
    absl::PrintF("%s\n", list.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    PrintTable(folder, list);
  }
  if (!folder.damage().ok()) {
    absl::FPrintF(stderr, "No version is current: %s\n",
                  SuggestRollback(folder.damage(), options.model).message());
  }
  return absl::OkStatus();
}

absl::Status AnnounceChange(const absl::StatusOr<VersionChange>& change) {
  NJ_RETURN_IF_ERROR(change.status());
  for (const std::string& damage : change->passed_over) absl::PrintF("Passed over %s\n", damage);
  if (change->from == change->to) {
    absl::PrintF("Version %d is already current.\n", change->to);
  } else if (change->from == 0) {
    absl::PrintF("Version %d is now current.\n", change->to);
  } else {
    absl::PrintF("Version %d is now current, in place of version %d.\n", change->to, change->from);
  }
  if (!change->lost_nights.empty()) absl::PrintF("The model no longer holds the nights of:\n");
  for (const std::string& night : change->lost_nights) absl::PrintF("  %s\n", night);
  return absl::OkStatus();
}

}  // namespace

void AddVersionCommands(CLI::App& app) {
  const auto options = std::make_shared<VersionOptions>();
  const auto add = [&](const char* name, const char* summary, auto action) {
    CLI::App* command = app.add_subcommand(name, summary);
    command->add_option("MODEL", options->model, "The model's folder: a path or a URL")->required();
    SetAction(command, [options, action] { return action(*options); });
    return command;
  };
  add("versions", "List the versions that a model's folder keeps", ListKeptVersions)
      ->add_flag("--json", options->json, "Print them, with their reports, as JSON");
  add("rollback", "Make the previous version of a model current", [](const VersionOptions& given) {
    return AnnounceChange(RollBack(given.model, given.number));
  })->add_option("VERSION", options->number, "This version instead");
  add("promote", "Publish the latest candidate, or version that the gate refused",
      [](const VersionOptions& given) {
        const absl::StatusOr<VersionChange> change = Promote(given.model, given.number);
        if (change.ok()) RemoveRatingsOfOldSeries(given.model);
        return AnnounceChange(change);
      })
      ->add_option("VERSION", options->number, "This version instead");
  AddMetricsCommand(app);
}

}  // namespace nightjar
