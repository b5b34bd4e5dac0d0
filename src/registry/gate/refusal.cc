#include "registry/gate/refusal.h"

#include <absl/strings/cord.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

namespace nightjar {
namespace {

constexpr char kReportPayload[] = "nightjar/refusal";

std::string ListReasons(const std::vector<Refusal>& refusals) {
  std::string text;
  for (const Refusal& refusal : refusals) {
    absl::StrAppend(&text, "  ", refusal.check, ": ", refusal.reason, "\n");
  }
  return text;
}

// Empty unless every refusal is about single columns.
std::string AdviseOnColumns(const std::vector<Refusal>& refusals) {
  std::vector<std::string> entries;
  for (const Refusal& refusal : refusals) {
    if (refusal.columns.empty()) return "";
    for (const std::string& column : refusal.columns)
      entries.push_back(refusal.check + ":" + column);
  }
  return "\nIf such nights are usual, put this in the job file. Other columns stay checked: accept "
         "= " +
         nlohmann::json(entries).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

absl::Status WithReport(absl::Status status, const std::string& report) {
  status.SetPayload(kReportPayload, absl::Cord(report));
  return status;
}

}  // namespace

absl::Status RefusedInput(const std::vector<Refusal>& refusals) {
  std::vector<std::string> checks;
  nlohmann::json report;
  for (const Refusal& refusal : refusals) {
    checks.push_back(refusal.check);
    report["refusals"].push_back({{"check", refusal.check}, {"reason", refusal.reason}});
  }
  return WithReport(
      absl::InvalidArgumentError(absl::StrFormat(
          "the quality gate refused the input, and the model is unchanged:\n%s"
          "If the input is right, add --accept %s%s",
          ListReasons(refusals), absl::StrJoin(checks, ","), AdviseOnColumns(refusals))),
      report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

absl::Status RefusedModel(const std::string& folder, const Manifest& version) {
  return WithReport(absl::FailedPreconditionError(absl::StrFormat(
                        "the quality gate refused the new model, which is kept as version %d:\n%s"
                        "To publish it all the same: nightjar promote %s %d",
                        version.number, ListReasons(version.refusals), folder, version.number)),
                    version.text);
}

std::optional<std::string> RefusalReport(const absl::Status& status) {
  const auto report = status.GetPayload(kReportPayload);
  return report ? std::optional(std::string(*report)) : std::nullopt;
}

}  // namespace nightjar
