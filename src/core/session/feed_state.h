// Decides which records go into each step, so that every record is trained exactly once. It does no
// I/O: its owner opens and reads splits when told to, and reports back. The client's Feed and the
// simulator are the owners.
#pragma once

#include "core/session/session.h"

namespace nightjar {

struct FeedOrder {
  enum Kind {
    kEndStep,
    kOpen,        // Open the granted split at position(), then call Opened.
    kRead,        // Read up to `records` of the open split, then call DidRead.
    kAwaitGrant,  // Ask again once the session has Decided position().split.
  };
  Kind kind = kEndStep;
  uint64_t records = 0;
};

// An error means that the input or the saved state has changed, and must fail the job.
class FeedState {
 public:
  // From a new attempt's first step, and where the step before it ended.
  FeedState(StepNumber step, Position position) : step_(step), position_(position) {}

  Position position() const { return position_; }
  bool split_is_open() const { return split_is_open_; }

  // Between steps: no split is open, and no step has to be redone.
  bool NeedsSplit(const Session& session) const;
  // Between steps: the task has had all of its input.
  bool HasEnded(const Session& session) const;
  // Between steps: a new attempt must find its place inside a granted split. In an archive
  // that takes seconds, so the owner does it in the background and calls Opened. Until then the
  // steps are empty, which keeps the other tasks going.
  bool MustSeek(const Session& session) const;

  // A step that is redone gets the records that it had before, whatever `max_records` is.
  void BeginStep(Session& session, uint64_t max_records);
  bool in_step() const { return summary_.has_value(); }
  const StepSummary& summary() const { return *summary_; }
  // What the open step must come to, if it is being redone.
  const std::optional<StepSummary>& redo() const { return redo_; }

  absl::StatusOr<FeedOrder> NextOrder(Session& session);
  void Opened() { split_is_open_ = true; }
  // Fewer records than `wanted` mean that the split has ended, and is no longer open.
  absl::Status DidRead(uint64_t wanted, uint64_t rows, uint64_t damaged);

  // A step may end before kEndStep, unless it is being redone.
  StepSummary EndStep();

 private:
  // A feed may read ahead of the commits, and its task may commit empty steps without it.
  StepNumber NextStep(const Session& session) const { return std::max(step_, session.next_step()); }
  uint64_t RecordsLeft() const;

  StepNumber step_;
  Position position_;
  bool split_is_open_ = false;

  std::optional<StepSummary> summary_;
  std::optional<StepSummary> redo_;
  uint64_t max_records_ = 0;
};

}  // namespace nightjar
