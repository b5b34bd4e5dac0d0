// What follows from the description of a PyTorch module.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "job/module.pb.h"
#include "nightjar/types.h"

namespace nightjar {

inline MatrixId MatrixOfTensor(const pb::ModuleSpec& module, int tensor) {
  return static_cast<MatrixId>(module.tables_size() + tensor);
}

// Names the first parameter, table or input by which the weights of `before` do not fit `now`.
std::optional<std::string> ModuleChange(const pb::ModuleSpec& before, const pb::ModuleSpec& now);

// The first attribute that both have sketched, and whose numbers differ by more than rounding.
std::optional<std::string> OtherSketch(const pb::ModuleSpec& before, const pb::ModuleSpec& now);

// The running mean or variance that a tensor's one row stands for.
//
// An AVERAGED row holds the statistic at the job's start, the weighted sums of the batches' own,
// the sum of those weights, and the logarithm of the share that the start still has. Steps only add
// to these sums, so however they overlap, the result lies between the values that they saw.
// Release 0.4.0 had a SUMMED row, with the mean or the logarithm of the variance.
std::vector<float> StatisticOf(const pb::ModuleTensor& tensor, std::span<const float> row);

}  // namespace nightjar
