// The continuations that take over from a run's first job. Each has its own masters, store record
// and audit, since the promises hold within one job.
#pragma once

#include "sim/cluster/masters.h"

namespace nightjar::sim {

class Chain {
 public:
  Chain(Stage& stage, std::deque<Machine>& machines, Masters& first);

  // Whether the last job has ended with none to follow it, or a check has failed.
  bool HasStopped() const;
  StagedJob& last_job() const;
  const Masters& last_masters() const { return last_ == 0 ? first_ : masters_[last_ - 1]; }

  // Once faults have stopped: some job of the chain must publish an exact model, unless a shard is
  // lost after the last continuation that a chain may have.
  void DemandSuccess();

 private:
  void Continue(pb::Continuation continuation);
  void GoBack(const pb::Continuation& continuation);
  void ForwardViolations();
  bool HasLostShard() const;
  bool HasDamagedBase() const;
  void CheckBase(const pb::Continuation& continuation);
  void CheckResize(const pb::Continuation& continuation, const Scenario& next);

  Stage& stage_;
  std::deque<Machine>& machines_;
  Masters& first_;
  std::deque<Masters> masters_;
  // The job that runs, and the last one that was resized. 0 is the first job.
  size_t last_ = 0;
  size_t resized_ = 0;
  bool inherited_request_ = false;  // The last job began with a request for a resize.
  uint32_t in_a_row_ = 0;           // Continuations since the last save point.
};

}  // namespace nightjar::sim
