// What a worker has asked of the shards and may have to ask again.
#pragma once

#include <deque>
#include <map>

#include "core/session/read.h"

namespace nightjar {

// One shard's share of a step. If a read was first sent with it, that follows it in `frame`.
struct StepShare {
  std::shared_ptr<Bytes> frame;  // Null once that shard has saved the step.
  uint32_t step_bytes = 0;
  bool sent = false;
};

struct UnsavedStep {
  std::vector<StepShare> shares;
  std::vector<MatrixId> ticked;
  Position end;
  size_t bytes = 0;
};

struct OpenRead {
  Read read;
  bool turn = false;
  bool of_library = false;  // It takes none of the caller's places.
  std::optional<Time> asked_at = {};
  mutable bool passed = false;  // The caller went on without its answer, and has not asked since.
};

struct SessionOutbox {
  StepNumber saved_steps = 0;     // Acknowledged by every shard.
  std::deque<UnsavedStep> steps;  // The later ones.
  StepNumber hurried_steps = 0;   // Someone waits for the steps below this to be saved.
  std::map<ReadId, OpenRead> reads;
  bool read_follows_step = false;  // Its reply will do to acknowledge the step.
  ReadId released_read = 0;        // Later reads are held back.

  StepNumber next_step() const { return saved_steps + steps.size(); }
};

}  // namespace nightjar
