// What the master asks of the input's files. That takes a request or more for each, so it is done
// beside the training and the export, rather than before and after them.
#pragma once

#include "blob/blob.h"
#include "protocol/job.pb.h"

namespace nightjar {

// Calls block, and come from one thread, in this order. Only the last is needed.
class InputWatch {
 public:
  InputWatch(pb::JobSpec job, pb::InputPlan plan) : job_(std::move(job)), plan_(std::move(plan)) {}

  // Lists the files in the future model's history, if the submission left that to the master. Fails
  // only if the model to start from has some of them, or one is a copy of another.
  absl::Status OnStart();
  // Readers cannot see a change to a file that they have finished with, so this looks again.
  void OnTrained();
  // The job as its model should record it, or why the model must not be published.
  absl::StatusOr<pb::JobSpec> BeforePublishing();

 private:
  absl::Status ListFiles();

  pb::JobSpec job_;
  const pb::InputPlan plan_;
  std::optional<absl::Status> unchanged_;
};

}  // namespace nightjar
