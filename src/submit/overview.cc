#include "submit/overview.h"

#include "gate/findings.h"
#include "model_io/version_list.h"

namespace nightjar {
namespace {

constexpr size_t kVersionsShown = 8;

}  // namespace

std::string MakeOverview(const std::string& out, const pb::GatePlan& gate) {
  using Json = nlohmann::ordered_json;
  Json versions = Json::array(), checks = Json::array();
  if (const absl::StatusOr<ModelFolder> folder = ModelFolder::Read(out); folder.ok()) {
    for (Json& version : DescribeVersions(*folder).value_or(Json::array())) {
      if (versions.size() == kVersionsShown) break;
      Json& shown = versions.emplace_back();
      for (const char* name :
           {"version", "state", "finished", "rows_trained", "eval", "refusals"}) {
        shown[name] = version[name];
      }
    }
  }
  for (const std::string name : kCheckNames) {
    if (!gate.has_sample()) break;  // The job's model has no checks.
    const bool waived = std::ranges::any_of(gate.accept(), [&](const std::string& accepted) {
      return accepted == name || (accepted == kEveryCheck && name != "overlap");
    });
    const auto objection = std::ranges::find(gate.accepted(), name, &pb::Finding::check);
    checks.push_back(
        {{"check", name},
         {"waived", waived},
         {"objection", objection == gate.accepted().end() ? "" : objection->reason()}});
  }
  return Json{{"versions", versions}, {"checks", checks}}.dump(-1, ' ', false,
                                                               Json::error_handler_t::replace);
}

}  // namespace nightjar
