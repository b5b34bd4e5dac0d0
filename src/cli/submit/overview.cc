#include "cli/submit/overview.h"

#include "registry/gate/findings.h"
#include "registry/model_io/version_list.h"

namespace nightjar {
namespace {

constexpr size_t kVersionsShown = 8;

using Json = nlohmann::ordered_json;

Json DescribeCheck(const std::string& name, const GateResults& gate) {
  const auto result = [&](const char* state, const std::string& objection = "") {
    return Json{{"check", name}, {"result", state}, {"objection", objection}};
  };
  const auto refusal = std::ranges::find(gate.refusals, name, &Refusal::check);
  if (refusal != gate.refusals.end()) return result("refused", refusal->reason);
  const auto overruled = std::ranges::find(gate.plan.accepted(), name, &pb::Finding::check);
  if (overruled != gate.plan.accepted().end()) return result("accepted", overruled->reason());
  const auto waives = [&](const std::string& accepted) {
    return accepted == name || (accepted == kEveryCheck && name != "overlap");
  };
  if (std::ranges::any_of(gate.plan.accept(), waives)) return result("accepted");
  if (std::ranges::count(gate.plan.complete(), name) > 0) return result("passed");
  return result(gate.judged ? "skipped" : "not run");
}

}  // namespace

std::string MakeOverview(const std::string& out, const GateResults& gate) {
  Json versions = Json::array(), checks = Json::array();
  if (const absl::StatusOr<ModelFolder> folder = ModelFolder::Read(out); folder.ok()) {
    for (Json& version : DescribeVersions(*folder).value_or(Json::array())) {
      if (versions.size() == kVersionsShown) break;
      Json& shown = versions.emplace_back();
      for (const char* name :
           {"version", "job", "state", "finished", "rows_trained", "eval", "refusals"}) {
        shown[name] = version[name];
      }
      if (version["gate"].contains("accepted")) shown["accepted"] = version["gate"]["accepted"];
    }
  }
  for (const std::string name : kCheckNames) {
    if (gate.plan.has_sample()) checks.push_back(DescribeCheck(name, gate));
  }
  return Json{{"versions", versions}, {"checks", checks}}.dump(-1, ' ', false,
                                                               Json::error_handler_t::replace);
}

}  // namespace nightjar
