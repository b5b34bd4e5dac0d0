// The gate decides whether a night's model may replace the one in use. docs/reference/gate.md lists
// its checks. It acts twice: when a job is submitted, and when its model is about to be published.
#pragma once

#include "data/input/plan/planner.h"
#include "job/publication.pb.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/metrics.h"

namespace nightjar {

// What the gate asks about a job's kind of model: see learn/models/model_kind.h.
struct KnownModels {
  std::optional<ScoreType> (*score_type)(const pb::JobSpec&);  // Empty if it scores no rows.
  bool (*accepts)(const pb::JobSpec&);                         // A worker could score with it.
};

// Makes the checks that a sample allows, and fails with RefusedInput if any objects.
// Adds what the later checks need to `job` and `input_plan`, which are otherwise complete.
// `eval` may be empty. Blocks on storage.
absl::Status AdmitJob(const KnownModels& models, const InputSurvey& train, const InputSurvey& eval,
                      const std::vector<std::string>& accept, pb::JobSpec& job,
                      pb::InputPlan& input_plan);

// A job's `accept` may also have this before the name of a check that has refused its files before.
// That objection then stands, although the series may since have moved towards those files.
inline constexpr char kStandingMark = '!';

// Fills in the report's refusals, and its details: the clicks, and the record for the next night.
// It reads no storage, so every master of a job comes to the same verdict.
// Returns its plan, with the checks that have now run and the objections that were overruled.
pb::GatePlan JudgeModel(const pb::JobSpec& job, const pb::InputPlan& input_plan,
                        const pb::Publication& publication, Report& report);

}  // namespace nightjar
