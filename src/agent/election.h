// When an agent reads the store, and when it claims the next master attempt.
#pragma once

#include <optional>
#include <string>

#include "agent/host.h"
#include "base/time.h"

namespace nightjar {

// What an agent knows first-hand when the store shows it the current record.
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
  Election(std::string agent, uint64_t boot, bool is_candidate)
      : agent_(std::move(agent)), boot_(boot), is_candidate_(is_candidate) {}

  // Returns the record to swap in, if it is time to claim.
  std::optional<pb::CurrentJob> Observe(const Observation& seen);
  // A master cannot beat while the store is down, so that time does not count against it.
  void StoreFailed(Time now);

  bool IsMine(const pb::CurrentJob& current) const {
    return current.agent() == agent_ && current.agent_boot() == boot_;
  }

  // A watch brings every beat, so reads are for silence, which may be the master's, the store's or
  // the watch's. Agents take turns, so that a large cluster asks no more of the store than a small
  // one.
  Time NextRead() const;

 private:
  bool ShouldClaim(const Observation& seen) const;
  bool IsVacant() const;
  Duration Patience() const;
  // This agent's random place among the candidates, who stand `gap` apart.
  Duration Turn(Duration gap) const;

  const std::string agent_;
  const uint64_t boot_;
  const bool is_candidate_;
  CurrentRecord last_;
  Time last_answer_;
  Time waiting_since_;        // The last change, or the store's last trouble.
  Duration unchanged_for_{};  // Only time in which this agent ran and the store answered.
  bool store_failed_ = false;
};

}  // namespace nightjar
