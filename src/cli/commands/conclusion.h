// How `train` ends. The store says how a job ended, but only --out can justify exit code 0.
#pragma once

#include "cli/submit/option_table.h"
#include "core/protocol/status.pb.h"

namespace nightjar {

struct Conclusion {
  absl::Status status;
  bool refused = false;  // The input or the model was, so there is nothing to resume.
};

// Prints the job's own report if it succeeded. Blocks on storage.
Conclusion Conclude(const JobRequest& request, const pb::JobSpec& job,
                    const pb::JobStatus& outcome);

// For a request whose input the current model already holds, as the model of `holder` did.
absl::Status ConcludeWithoutTraining(const JobRequest& request, const std::string& holder);

}  // namespace nightjar
