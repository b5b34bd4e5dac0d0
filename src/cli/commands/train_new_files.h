// `train --only-new`, which divides the files of cli/submit/new_files.h into jobs.
//
// Deliveries share a job only if each looks sound by itself. Any other gets a job of its own, so
// that a bad one neither passes among good ones nor holds them up.
#pragma once

#include <absl/functional/function_ref.h>

#include "cli/submit/option_table.h"

namespace nightjar {

// `train` runs one job to its end. Under --json, only the last job's report is printed.
absl::Status TrainNewFiles(const JobRequest& request,
                           absl::FunctionRef<absl::Status(const JobRequest&)> train);

}  // namespace nightjar
