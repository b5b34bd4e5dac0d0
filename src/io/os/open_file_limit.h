// A process at its limit of open files cannot accept connections, and its peers would wait for
// good.
#pragma once

#include <string>

#include "base/status.h"
#include "core/protocol/shape.pb.h"

namespace nightjar {

// The hard limit, to which TuneProcess raises the soft one.
uint64_t OpenFileLimit();

// Fails, with the remedy, unless `limit` lets a master or a server of `job` run on `machine`.
absl::Status CheckOpenFileLimit(const pb::JobShape& job, uint64_t limit = OpenFileLimit(),
                                const std::string& machine = "this machine");
// The same for a local cluster, whose one agent has two sockets for each process.
absl::Status CheckOpenFileLimitOfLocalCluster(const pb::JobShape& job);

}  // namespace nightjar
