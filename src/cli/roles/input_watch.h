// What the master asks of the input before it publishes.
#pragma once

#include "cluster/records/records.pb.h"
#include "io/blob/blob.h"
#include "job/publication.pb.h"

namespace nightjar {

// Calls block, and come from one thread.
class InputWatch {
 public:
  InputWatch(pb::JobRecord record, pb::InputPlan plan)
      : record_(std::move(record)), plan_(std::move(plan)) {}

  // False if the model in --out already holds these rows. AlreadyExists if it holds only some, or
  // they repeat in another way: see registry/gate/repeats.h. Fails if a file has changed.
  absl::StatusOr<bool> ShouldPublish(pb::Publication& publication);

  // After that, as the model should record them.
  const pb::JobSpec& job() const { return record_.spec(); }
  const pb::InputPlan& plan() const { return plan_; }

 private:
  pb::JobRecord record_;
  pb::InputPlan plan_;
};

}  // namespace nightjar
