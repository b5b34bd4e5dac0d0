// The check `slices`: each frequent value of each column, and each hour, against its own past.
// A night's totals hide a fault in one part of it, such as a device whose clicks are lost.
#pragma once

#include <absl/functional/function_ref.h>

#include "data/input/plan/survey.h"
#include "registry/gate/findings.h"

namespace nightjar {

// A column's value as the input spells it, from the low bits of its feature. It may be slow.
using ValueSpeller = absl::FunctionRef<std::string(int column, uint32_t value)>;

// Compares the plan's slices with those of its parent's nights.
void CheckSlices(const InputSurvey& input, const pb::InputSpec& spec, const pb::GatePlan& plan,
                 ValueSpeller spell, Findings& findings);

}  // namespace nightjar
