// A model as text: a line for each stored row, by matrix and then by key. A row of zeros is left
// out, unless it would then be taken for noise.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/status.h"
#include "job/job.pb.h"
#include "nightjar/types.h"

namespace nightjar {

// Prints nothing unless every part is whole. Needs about as much memory as the weights' files.
absl::Status DumpModel(const std::string& url,
                       absl::FunctionRef<absl::Status(std::string_view)> print);

// Logs it if the rows that the model does not store are not zeros.
void WarnOfNoise(const pb::JobSpec& job, MatrixId matrix);

}  // namespace nightjar
