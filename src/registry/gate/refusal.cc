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
  for (const auto& [check, reason] : refusals)
    absl::StrAppend(&text, "  ", check, ": ", reason, "\n");
  return text;
}

absl::Status WithReport(absl::Status status, const std::string& report) {
  status.SetPayload(kReportPayload, absl::Cord(report));
  return status;
}

}  // namespace

absl::Status RefusedInput(const std::vector<Refusal>& refusals) {
  std::vector<std::string> checks;
  nlohmann::json report;
  for (const auto& [check, reason] : refusals) {
    checks.push_back(check);
    report["refusals"].push_back({{"check", check}, {"reason", reason}});
  }
  return WithReport(absl::InvalidArgumentError(absl::StrFormat(
                        "the quality gate refused the input, and the model is unchanged:\n%s"
                        "If the input is right, add --accept %s",
                        ListReasons(refusals), absl::StrJoin(checks, ","))),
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
