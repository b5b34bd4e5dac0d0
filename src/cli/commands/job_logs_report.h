// What `nightjar logs` prints.
#pragma once

#include "cli/submit/cluster_view.h"

namespace nightjar {

// The job's state, its decisions, and then the ends of its processes' logs. An empty `job` means
// the running or latest one. `process`, such as worker-3, selects whole logs instead.
// `state` is a local cluster's folder, or empty.
absl::Status PrintJobLogs(const ClusterView& view, const std::string& state, std::string job,
                          const std::string& process);

}  // namespace nightjar
