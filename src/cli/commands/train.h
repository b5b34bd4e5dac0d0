// Runs a job to its end, on a local cluster or on a store's agents.
#pragma once

#include "cli/commands/train_guard.h"
#include "cli/submit/option_table.h"

namespace nightjar {

// SIGCHLD must be blocked in every thread.
absl::Status Train(const JobRequest& request, TrainGuard& guard);

}  // namespace nightjar
