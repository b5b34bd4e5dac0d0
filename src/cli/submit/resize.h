// `nightjar resize`. The request is a field of the job's record, which the master reads with each
// beat. So it outlasts the command and the master, and passes on to a continuation.
#pragma once

#include "cli/submit/cluster_view.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

// As in JobRecord.options. A resize shortens the logs to suit the disks, unless this was given.
inline constexpr char kLogLengthOption[] = "snapshot-bytes";

// Asks for the job's chain to get this many servers, and waits until it trains on them. It tells
// stderr what it waits for, and stdout the result. `local` is the folder of a local cluster.
absl::Status ResizeJob(const ClusterView& view, const std::optional<StateFolder>& local,
                       const std::string& job, uint32_t servers);

}  // namespace nightjar
