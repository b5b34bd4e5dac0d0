// The master's judgement of itself.
//
// A master that does not hear a shard's machines cannot tell whether they are lost or it is deaf.
// A master that is held up again and again reaches no verdict on anybody. In both cases it says
// that it is in doubt, and cluster/agent/election.h lets other machines give a second opinion.
#pragma once

#include "core/master/state/cluster.h"
#include "core/protocol/fitness.h"

namespace nightjar {

class SelfCheck {
 public:
  explicit SelfCheck(const Cluster& cluster) : cluster_(cluster) {}

  // Call it at least once a second. `now` is real time, since the listening clock of a master that
  // is held up runs slow.
  Fitness Judge(Time now);

 private:
  bool DoubtsLossOf(ShardId shard) const;
  bool HasLongBeenStranded();
  void NoteProgress(Time now);

  const Cluster& cluster_;
  Moment unstranded_at_{};        // When this master last heard enough machines.
  std::vector<Moment> advances_;  // Each task's last step, as of the last call.
  Moment followed_advance_{};     // The latest step after which the same task has saved another.
  std::optional<Moment> least_advance_;  // The last step of the task that has waited longest.
  Time least_advance_seen_;              // When that last changed.
  bool has_seen_advance_ = false;
};

}  // namespace nightjar
