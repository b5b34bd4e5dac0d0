// Tries on job.out what the export and the publication will do, so that a refusal comes before the
// training.
#pragma once

#include "base/status.h"
#include "job/job.pb.h"

namespace nightjar {

// A slip of the hand must not scatter a model's files among the user's own.
absl::Status CheckOutHoldsOnlyAModel(const std::string& out);

// `parent_bytes` is the size of the model that the job starts from, counting each part's larger
// file.
absl::Status ProbeOutput(const pb::JobSpec& job, uint64_t parent_bytes);

// The quick part of that: whether this process may create and replace a small file there.
absl::Status ProbeSwap(const pb::JobSpec& job);

// Removes what jobs up to this generation have left by being killed in ProbeSwap.
absl::Status RemoveOldProbes(const std::string& out, uint64_t generation);

}  // namespace nightjar
