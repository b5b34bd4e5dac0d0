// `train --only-new`, which runs a job for each group of cli/submit/new_files.h.
#pragma once

#include <absl/functional/function_ref.h>

#include "cli/submit/option_table.h"

namespace nightjar {

// `train` runs one job to its end. Under --json, only the last job's report is printed.
absl::Status TrainNewFiles(const JobRequest& request,
                           absl::FunctionRef<absl::Status(const JobRequest&)> train);

}  // namespace nightjar
