// Runs a job to its end, on a local cluster or on a store's agents.
#pragma once

#include <string>
#include <vector>

#include "submit/option_table.h"

namespace nightjar {

// `program` is a local cluster's custom worker. Call it before any thread is started.
absl::Status Train(const JobRequest& request, const std::vector<std::string>& program);

}  // namespace nightjar
