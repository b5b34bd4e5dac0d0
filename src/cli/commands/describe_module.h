#pragma once

#include "cli/submit/option_table.h"

namespace nightjar {

// Runs the program once, here, and has nightjar.torch.train describe its module instead of training
// it. Adds the module, its initial values and its columns to the request.
absl::Status DescribeModule(JobRequest& request);

}  // namespace nightjar
