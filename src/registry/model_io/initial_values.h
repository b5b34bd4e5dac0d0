// A PyTorch module initializes its tensors in its own way, so no server can draw them. The
// submitter leaves them in the job's folder, as a scratch file of floats: each tensor's matrix, row
// by row.
#pragma once

#include "core/table/weights.h"
#include "job/job.pb.h"

namespace nightjar {

// Also records their checksum in `job`.
absl::Status WriteInitialValues(const std::string& values, pb::JobSpec& job);

absl::Status ImportInitialValues(const pb::JobSpec& job, ShardId shard, Weights& weights);

}  // namespace nightjar
