// Starting a job from the model in job.init.
#pragma once

#include <memory>
#include <string>

#include "model_io/resharder.h"
#include "weights/weights.h"

namespace nightjar {

// The job that trained the model at `url`, as far as the model records it: its id, model, input,
// matrices, servers, seed and rating range.
absl::StatusOr<pb::JobSpec> ReadModelJob(const std::string& url);

// Gives `job` the matrices of `previous`. Columns that it knew, by name, stay in their matrices and
// new ones are dealt in turn. The learning settings remain those of job's own matrices.
void AdoptMatrices(const pb::JobSpec& previous, pb::JobSpec& job);

// Checks that the model in job.init is whole and suits the job. Returns the id of its own job.
absl::StatusOr<std::string> CheckWarmStart(const pb::JobSpec& job);

// A shard's weights before any step: fresh if job.init is empty. Blocks on storage.
absl::StatusOr<std::unique_ptr<Weights>> InitialWeights(const pb::JobSpec& job, ShardId shard,
                                                        Resharder* resharder = nullptr);

}  // namespace nightjar
