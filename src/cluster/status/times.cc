#include "cluster/status/times.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "core/protocol/stage_times.h"

namespace nightjar {
namespace {

double ToThousandths(double seconds) { return std::round(seconds * 1000) / 1000; }

nlohmann::ordered_json ActivitiesJson(const google::protobuf::Map<std::string, double>& seconds) {
  std::map<std::string, double> sorted;
  for (const auto& [name, spent] : seconds) sorted[name] = ToThousandths(spent);
  return sorted;
}

}  // namespace

nlohmann::ordered_json PhasesJson(const pb::JobStatus& status, double now, bool continues) {
  const pb::Milestones& at = status.milestones();
  auto phases = nlohmann::ordered_json::object();
  const auto add = [&](const char* name, double begin, double end) {
    if (begin > 0) phases[name] = ToThousandths(std::max((end > 0 ? end : now) - begin, 0.0));
  };
  if (at.planned() > 0) {
    // A continuation takes over the plan, so all the time before its first master was the chain's.
    if (continues) phases["earlier_jobs"] = ToThousandths(at.planned());
    phases["planning"] = continues ? 0 : ToThousandths(at.planned());
  }
  add("placing", at.planned(), at.placed());
  add("loading", at.placed(), at.loaded());
  add("training", at.loaded(), at.trained());
  add("scoring", at.trained(), at.scored());
  add("exporting", at.trained(), at.exported());
  if (at.scored() > 0 && at.exported() > 0) {
    add("publishing", std::max(at.scored(), at.exported()), 0);
  }
  return phases;
}

nlohmann::ordered_json TimeSpentJson(const pb::JobStatus& status) {
  return {{"workers", ActivitiesJson(status.worker_seconds())},
          {"servers", ActivitiesJson(status.server_seconds())}};
}

nlohmann::ordered_json StageTimesJson(const pb::JobStatus& status) {
  const auto rounded = [](double seconds) { return std::round(seconds * 1e6) / 1e6; };
  auto stages = nlohmann::ordered_json::object();
  for (const StageSummary& stage : SummarizeStages(status.stage_times())) {
    stages[stage.name] = {{"count", stage.count},
                          {"mean", rounded(stage.mean)},
                          {"median", rounded(stage.median)},
                          {"p99", rounded(stage.p99)},
                          {"longest", rounded(stage.longest)}};
  }
  return stages;
}

}  // namespace nightjar
