// Runs a job to its end, on a local cluster or on a store's agents.
#pragma once

#include <string>
#include <vector>

#include "cli/commands/train_guard.h"
#include "cli/submit/option_table.h"

namespace nightjar {

// `program` is a local cluster's custom worker. SIGCHLD must be blocked in every thread.
absl::Status Train(const JobRequest& request, const std::vector<std::string>& program,
                   TrainGuard& guard);

}  // namespace nightjar
