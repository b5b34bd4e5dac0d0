// From the user's paths to splits, in two steps, because the first one's estimate chooses the
// number of workers:
//
//   NJ_ASSIGN_OR_RETURN(InputSurvey train, SurveyInput(paths, spec));
//   NJ_ASSIGN_OR_RETURN(InputSurvey eval, SurveyInput(eval_paths, train.spec));
//   NJ_ASSIGN_OR_RETURN(pb::InputPlan plan, PlanInput(train, eval, job));
#pragma once

#include <vector>

#include "data/input/plan/survey.h"

namespace nightjar {

// Splits in file order, sized so that each of `workers` gets several. Small files share a split,
// and archives stay whole.
absl::StatusOr<std::vector<pb::Split>> CutSplits(InputSurvey survey, uint32_t workers);

// Cuts both inputs; `eval` may be empty. Training goes in file order, but input that is small,
// grouped (input_order.h) or sorted by label (label_runs.h) is mixed. Large archives are read once,
// and their restart points written to the job's output folder (archive_index.h) and entered in
// `train`.
absl::StatusOr<pb::InputPlan> PlanInput(InputSurvey& train, InputSurvey eval,
                                        const pb::JobSpec& job);

// The files whose first bytes the splits hold: for a plan's training splits, each file once.
using PlannedSplits = google::protobuf::RepeatedPtrField<pb::Split>;
absl::StatusOr<std::vector<BlobInfo>> FilesOf(const PlannedSplits& splits);

}  // namespace nightjar
