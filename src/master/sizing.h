// What the master will ask of the machines, for whoever checks a cluster before submitting a job.
#pragma once

#include "protocol/job.pb.h"

namespace nightjar {

// What one server needs for its replicas. Sparse matrices count as empty.
uint64_t ServerMemoryBytes(const pb::JobSpec& job);

}  // namespace nightjar
