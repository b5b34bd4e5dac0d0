// How a job's weights reach job.out, where versions.h publishes them. Every call blocks on storage.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/time.h"
#include "core/table/weights.h"
#include "job/tallies.h"
#include "registry/model_io/versions.h"

namespace nightjar {

// How long a trained model waits for storage that is out of reach.
constexpr Duration kStoragePatience = 5min;

// Repeats `attempt` while it fails transiently, for up to kStoragePatience. `task` is for the log.
absl::Status OutwaitStorage(const std::string& task, absl::FunctionRef<absl::Status()> attempt);

// Call once, when a job is submitted and its matrices are final. Checks that job.out can be
// written and that job.init suits the job, and sets the job's generation, init_job and
// parts_of_shard, current_job_at_start, and expected_job if it starts from job.out.
absl::Status PrepareModelFolders(pb::JobSpec& job);

// Writes one shard's files under new names, which mean nothing until they are published. `attempt`
// is the server's. For `bias_shift`, see learn/calibration/level.h.
absl::StatusOr<pb::ModelPart> ExportPart(const pb::JobSpec& job, ShardId shard, ServerId server,
                                         AttemptNumber attempt, const Weights& weights,
                                         float bias_shift = 0);

// The tally keeper's ledger holds the job's tallies. They wait beside its part until publication,
// and the part's record gets their checksum.
absl::Status ExportTallies(const pb::JobSpec& job, pb::ModelPart& part, ByteView tallies);
// DataLoss if they are missing or damaged. The job's next run exports them again.
absl::StatusOr<Tallies> ReadTallies(const pb::JobSpec& job, const pb::ModelPart& part);

}  // namespace nightjar
