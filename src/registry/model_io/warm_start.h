// Starting a job from the model in job.init.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "core/table/weights.h"
#include "registry/model_io/resharder.h"

namespace nightjar {

// The job that trained the model at `url`, as far as the model records it: its id, model, input,
// matrices, servers, seed and rating range.
absl::StatusOr<pb::JobSpec> ReadModelJob(const std::string& url);

// By the column's name, also of those that are absent.
absl::flat_hash_map<std::string, int> MatrixOfEachColumn(const pb::JobSpec& job);

// Checks that the model in job.init is whole and suits the job. Returns the id of its own job.
absl::StatusOr<std::string> CheckWarmStart(const pb::JobSpec& job);

// A shard's weights before any step: fresh if job.init is empty. Blocks on storage.
absl::StatusOr<std::unique_ptr<Weights>> InitialWeights(const pb::JobSpec& job, ShardId shard,
                                                        Resharder* resharder = nullptr);

}  // namespace nightjar
