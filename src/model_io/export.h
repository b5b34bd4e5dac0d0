// How a job's weights reach job.out, where versions.h publishes them. Every call blocks on storage.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/time.h"
#include "model_io/versions.h"
#include "weights/weights.h"

namespace nightjar {

// How long a trained model waits for storage that is out of reach.
constexpr Duration kStoragePatience = 5min;

// Repeats `attempt` while it fails transiently, for up to kStoragePatience. `task` is for the log.
absl::Status OutwaitStorage(const std::string& task, absl::FunctionRef<absl::Status()> attempt);

// Call once, when a job is submitted and its matrices are final. Checks that job.out can be
// written and that job.init suits the job, and sets job.generation and job.init_job.
absl::Status PrepareModelFolders(pb::JobSpec& job);

// Writes one shard's files, which mean nothing until they are published. `attempt` is the server's.
absl::StatusOr<pb::ModelPart> ExportPart(const pb::JobSpec& job, ShardId shard, ServerId server,
                                         AttemptNumber attempt, const Weights& weights);

}  // namespace nightjar
