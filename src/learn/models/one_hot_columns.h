// The design matrix of formats with fixed columns: each row has one feature, of value 1, in each.
#pragma once

#include "learn/models/design_matrix.h"

namespace nightjar {

// `job` must outlive it.
std::unique_ptr<DesignMatrix> MakeOneHotColumns(const pb::JobSpec& job);

}  // namespace nightjar
