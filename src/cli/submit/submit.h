// Turns a request into one of the cluster's jobs, or finds that it already is.
#pragma once

#include <optional>

#include "cli/submit/option_table.h"
#include "cluster/store/job_store.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

struct Submission {
  enum Kind {
    kNew,
    kResumed,   // It had been interrupted or cancelled, or had failed.
    kAttached,  // Agents are running it.
    kFinished,  // Its model is already published.
    kWithheld,  // Its model is already a candidate, or was refused.
    kHeld,      // There is nothing to do: `job` made a model that already holds the input.
  };
  Kind kind = kNew;
  pb::JobSpec job;
  std::string input_summary;  // For the user, of a new job.
};

// `local` is a local cluster's folder: the caller holds its lock, and nothing runs there.
// An unfinished job of another description there is refused, unless the request is `fresh` or names
// no state folder. With agents, the call waits in the queue instead.
absl::StatusOr<Submission> Submit(const JobRequest& given, const JobStore& store,
                                  const std::optional<StateFolder>& local);

}  // namespace nightjar
