// The checks of each output that is not a job's first label of clicks. See job/outputs.h.
#pragma once

#include "registry/gate/model_checks.h"

namespace nightjar {

// Sets `night.outputs`.
void AddOutputNights(const pb::JobSpec& job, const Evidence& evidence, pb::Night& night);

void CheckEachOutput(const pb::JobSpec& job, const pb::GatePlan& plan, const Evidence& evidence,
                     Findings& findings);

}  // namespace nightjar
