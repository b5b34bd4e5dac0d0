// How a job's weights become the model in job.out. Every call blocks on storage.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "model_io/metrics.h"
#include "weights/weights.h"

namespace nightjar {

// How long a trained model waits for storage that is out of reach.
constexpr Duration kStoragePatience = 5min;

// Call once, when a job is submitted and its matrices are final. Checks that job.out can be
// written and that job.init suits the job, and sets job.generation and job.init_job.
absl::Status PrepareModelFolders(pb::JobSpec& job);

// Writes one shard's files, which mean nothing until they are published. `attempt` is the server's.
absl::StatusOr<pb::ModelPart> ExportPart(const pb::JobSpec& job, ShardId shard, ServerId server,
                                         AttemptNumber attempt, const Weights& weights);

struct Report {
  uint64_t rows_trained = 0;
  uint64_t rows_skipped = 0;
  double wall_seconds = 0;
  double cpu_seconds = 0;
  double longest_stall_seconds = 0;
  uint32_t attempts_replaced = 0;
  std::optional<Metrics> eval;
};

// Swaps in the model, given one part for each shard, and then removes the files of older ones.
// Any master of the job may call it, at any time, any number of times: the first swap stands.
// FailedPrecondition is final: the quality gate refused the model, or a newer job has published.
absl::Status PublishModel(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                          const Report& report);

}  // namespace nightjar
