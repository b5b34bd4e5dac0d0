// Where a new attempt takes up its task.
#pragma once

#include <span>

#include "core/protocol/shard.pb.h"
#include "core/session/session.h"

namespace nightjar {

struct ResumePoint {
  StepNumber step = 0;  // Every shard has saved the steps below this.
  std::vector<TaskClock> clocks;
  Position position;
  std::vector<RedoStep> redo;  // From `step` on.
  // For a job with spans: those that any shard knows of, from `position` on, and how many rows of
  // the first the steps before `step` cover.
  std::vector<Cursor> spans;
  uint64_t span_rows = 0;
  bool retired = false;
};

// From every shard's Welcome. Fails if they cannot be parts of one history.
absl::StatusOr<ResumePoint> FindResumePoint(const pb::JobShape& job,
                                            std::span<const pb::Welcome> welcomes);

}  // namespace nightjar
