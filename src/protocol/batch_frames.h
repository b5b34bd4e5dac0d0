// The frames between a relay and a primary: requests and replies as in data_frames.h, with these
// differences.
//
//   step  = (MemberHeader [step] [read])*            in ascending order of task
//   reply = ReplyHeader MemberSaves* TaskClock* values*
//
// A batch's steps are ordinary ones, except that each sum of their pushes stands in only one of
// them. A member's own read has no keys, and is answered on the member's own connection. A reply
// has a MemberSaves for each task of the group, and the lowest committed clock of each matrix.
#pragma once

#include <algorithm>

#include "protocol/data_frames.h"

namespace nightjar {

constexpr uint32_t kEcho = 4;  // A request's flag: reply at once, whatever is unsaved.

// Consecutive tasks that relay for each other. The job must have relays.
struct RelayGroup {
  RelayGroup(const pb::JobSpec& job, TaskIndex member)
      : first(member - member % job.relay_group()),
        size(std::min(job.relay_group(), job.workers() - first)) {}

  bool Has(TaskIndex task) const { return task >= first && task - first < size; }
  TaskIndex RelayOf(ShardId shard) const { return first + shard % size; }

  uint32_t first;
  uint32_t size;
};

struct MemberHeader {
  TaskIndex task = 0;
  AttemptNumber attempt = 0;
  uint32_t step_bytes = 0;
  uint32_t read_bytes = 0;
  uint64_t flags = 0;  // kTurn, for its read.
};

// From the committed ledger. The steps may be a successor's, so they mean nothing to another
// attempt.
struct MemberSaves {
  StepNumber steps = 0;
  AttemptNumber attempt = 0;
  uint32_t unused = 0;
};

}  // namespace nightjar
