// The labels that a PyTorch module predicts after --label. Training counts only the first label, so
// the gate judges the others by its sample of the input.
#pragma once

#include "registry/gate/findings.h"
#include "registry/gate/sample_split.h"

namespace nightjar {

// Reads the sample again, and fills in plan.further_labels.
absl::Status CountFurtherLabels(const pb::JobSpec& job, const SpreadRows& sample,
                                pb::GatePlan& plan);

// Applies `one-class` and `click-rate` to each of them.
void CheckFurtherLabels(const pb::InputSpec& spec, const pb::GatePlan& plan, Findings& findings);

}  // namespace nightjar
