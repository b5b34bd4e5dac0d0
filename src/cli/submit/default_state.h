// Where a local job keeps its state, unless --state says so.
#pragma once

#include "cli/submit/option_table.h"

namespace nightjar {

// Beside the model. A trial under --no-publish gets a folder that is named after its options, so
// that other trials and the nightly job can run beside it, and the same command resumes it.
std::string DefaultStateFolder(const JobRequest& request);

}  // namespace nightjar
