// When an agent claims the next master attempt.
#pragma once

#include <optional>
#include <string>

#include "agent/host.h"
#include "base/time.h"

namespace nightjar {

// What an agent knows first-hand when a read of the store returns.
struct Observation {
  Time asked;
  Time answered;
  CurrentRecord current;
  enum OwnMaster { kNone, kRunning, kStopped } own_master = kNone;  // Of the attempt in `current`.
};

// A needless claim costs only time, since every save is a compare-and-swap. The aim is to replace a
// lost master quickly, and a slow one rarely.
class Election {
 public:
  // `boot` is random, and new at every start of the agent.
  Election(std::string agent, uint64_t boot) : agent_(std::move(agent)), boot_(boot) {}

  // Returns the record to swap in, if it is time to claim.
  std::optional<pb::CurrentJob> Observe(const Observation& seen);
  // A master cannot beat while the store is down, so that time does not count against it.
  void StoreFailed() { watched_ = 0; }

  bool IsMine(const pb::CurrentJob& current) const {
    return current.agent() == agent_ && current.agent_boot() == boot_;
  }

  // How long to wait between reads: while the master is heard from, while it is not, and while
  // there is no job. All grow with the cluster, so that the store's load does not.
  // Agents that run no workers are few, and a job starts with them, so they look more often.
  enum Need { kSettled, kSeeking, kIdle };
  static Duration ReadInterval(const pb::CurrentJob& current, Need need, bool runs_workers = true);

 private:
  bool ShouldClaim(const Observation& seen) const;

  const std::string agent_;
  const uint64_t boot_;
  uint64_t watched_ = 0;
  Time last_answer_;
  Duration unchanged_for_{};  // Only time in which this agent ran and the store answered.
};

}  // namespace nightjar
