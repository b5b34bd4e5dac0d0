// Hands the weights of a refit from the submitter to the servers, in a scratch file for each shard.
// So every replica starts from the same bytes, whatever becomes of the refitted nights' files.
#pragma once

#include "core/table/weights.h"
#include "job/job.pb.h"

namespace nightjar {

// Sets job.refit. `whole` holds the job's sparse matrices as one shard.
absl::Status WriteRefit(const Weights& whole, pb::JobSpec& job);

// For a job that has a refit.
absl::Status ImportRefit(const pb::JobSpec& job, ShardId shard, Weights& weights);

}  // namespace nightjar
