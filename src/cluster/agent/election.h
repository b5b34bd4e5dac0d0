// When a delegate claims the next master attempt.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "cluster/agent/host.h"
#include "cluster/agent/vigil.h"

namespace nightjar {

// What an agent knows first-hand when the store shows it the current record.
struct Observation {
  Time asked;
  Time answered;
  CurrentRecord current;
  enum OwnMaster { kNone, kRunning, kStopped } own_master = kNone;  // Of the attempt in `current`.
  Time unseated_at{};        // At that time or later, the agent in `current` had no seat.
  bool lacks_links = false;  // Most agents have yet to dial this delegate, and there are others.
  bool hears_stray = false;  // An agent that cannot reach the master reaches this delegate.
};

// A needless claim costs only time, since every save is a compare-and-swap. The aim is to replace a
// lost master quickly, and a slow one rarely. A master that is in doubt of itself is replaced by
// each other delegate in turn, until one gets the job going or all have seen the same.
class Election {
 public:
  // `boot` is random, and new at every start of the agent.
  Election(std::string agent, uint64_t boot) : agent_(std::move(agent)), boot_(boot) {}

  // Returns the record to swap in, if it is time to claim.
  std::optional<pb::CurrentJob> Observe(const Observation& seen);
  void StoreFailed(Time now) {
    unchanged_.OnStoreFailed();
    last_answer_ = now;
  }

  bool IsMine(const pb::CurrentJob& current) const {
    return current.agent() == agent_ && current.agent_boot() == boot_;
  }

 private:
  bool ShouldClaim(const Observation& seen) const;
  bool OwesOpinion(const pb::CurrentJob& current) const;
  bool IsVacant() const;
  Duration Patience() const;

  const std::string agent_;
  const uint64_t boot_;
  CurrentRecord last_;
  Time last_answer_;
  Time claim_seen_;  // When the attempt in `last_` first showed.
  Vigil unchanged_;
};

}  // namespace nightjar
