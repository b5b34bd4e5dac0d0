// The checks that a sample of the input can make, before any training.
#pragma once

#include "data/input/plan/planner.h"
#include "registry/gate/findings.h"
#include "registry/gate/series.h"

namespace nightjar {

// With fewer rows, one label for all may be chance.
constexpr uint64_t kLeastRowsForTwoClasses = 100;

// `plan` holds the profile of the survey's sample, and the parent's record.
void CheckSample(const InputSurvey& input, const pb::JobSpec& job, const pb::GatePlan& plan,
                 Findings& findings);

// For a job without --init that would replace a model of these nights, each built on the last.
void CheckColdStart(const InputSurvey& input, const Nights& nights, Findings& findings);

inline constexpr char kDamagedHeldOutLines[] = "damaged held-out lines";  // A Fault's measure.

// `eval` may be empty.
void CheckHeldOutSample(const InputSurvey& eval, Findings& findings);

// Objects to columns that a warm start's parent had, unless the user has left them out.
void CheckColumnsRemain(const pb::InputSpec& before, const pb::InputSpec& tonight,
                        const pb::SampleProfile& parent, Findings& findings);

// Whether tonight's --ignore or --features leaves out this column of an earlier spec.
bool IsLeftOutByName(const pb::InputSpec& before, int column, const pb::InputSpec& tonight);

}  // namespace nightjar
