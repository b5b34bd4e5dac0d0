// Thinned pushes. Most of a step's keys belong to one unclicked row, whose gradient is tiny. Each
// such sum G becomes plus or minus `least` with chance |G| / least, and otherwise 0. Its mean is
// unchanged, and zeros are neither sent, logged nor applied. See journal/thinned-pushes.md.
#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// For JobSpec.least_push: a tenth of what one clicked row adds, less where under 3% of the rows
// are clicked, and 0 if the job is too small.
float LeastPush(const ModelRequest& request, const pb::JobSpec& job);

// A weight that gets no gradient counts as idle. So in a warm start whose weights expire, one that
// is not 0 gets a trace in place of a gradient that is dropped.
bool ThinningLeavesTraces(const pb::JobSpec& job);

// Thins the parts' gradients, except the bias and those of a matrix with L1 or L2, whose penalties
// are defined by the true gradients. For traces, `weights` has those of all parts, end to end.
void ThinPushes(const pb::JobSpec& job, const StepContext& step, std::span<const KeyedValues> parts,
                std::span<const float> weights = {});

}  // namespace nightjar
