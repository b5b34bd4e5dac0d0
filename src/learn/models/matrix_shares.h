// How a model's weights are divided among its matrices. See journal/table-growth.md.
#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// One share for each of the job's matrices, which have their columns. They add up to `weights`.
// Half is divided evenly, and the rest by the distinct values that the night is expected to
// have in each. A warm start keeps its model's proportions instead, since keys depend on them.
std::vector<uint64_t> MatrixShares(const ModelRequest& request, const pb::JobSpec& job,
                                   uint64_t weights);

}  // namespace nightjar
