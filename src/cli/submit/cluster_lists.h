// What `nightjar jobs` and `nightjar agents` print. They need no job and no master.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/submit/cluster_view.h"

namespace nightjar {

// The running jobs, then the suspended and the waiting ones in order. With `ended`, also the
// history.
absl::StatusOr<nlohmann::ordered_json> ListJobs(const ClusterView& view, bool ended);
absl::StatusOr<nlohmann::ordered_json> ListAgents(const ClusterView& view);

// The named members of each object, under their names as headings.
std::string FormatColumns(const nlohmann::ordered_json& list,
                          const std::vector<std::string>& names);

}  // namespace nightjar
