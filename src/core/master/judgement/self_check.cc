#include "core/master/judgement/self_check.h"

#include "core/master/judgement/placement.h"
#include "core/master/judgement/replacement.h"
#include "core/master/safety/giving_up.h"

namespace nightjar {
namespace {

// How long a new master may need to hear from every machine.
Duration TimeToHearAll(const Cluster& cluster) {
  return cluster.clock.patience() + kFirstContact +
         kFirstContactPerMachine * static_cast<int>(cluster.machines.size());
}

}  // namespace

Fitness SelfCheck::Judge(Time now) {
  NoteProgress(now);
  if (cluster_.ending() || cluster_.draft.publishing()) return Fitness::kUnproven;
  if (HasLongBeenStranded()) return Fitness::kInDoubt;
  for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard) {
    if (DoubtsLossOf(shard)) return Fitness::kInDoubt;
  }
  // Steps do not pass through the master, so a slow one may stay for as long as every task
  // advances.
  if (now - least_advance_seen_ >= kStallLimit) {
    return cluster_.clock.distracted_for() >= kLongestDistraction ? Fitness::kInDoubt
                                                                  : Fitness::kUnproven;
  }
  return has_seen_advance_ && !IsStranded(cluster_) ? Fitness::kProven : Fitness::kUnproven;
}

bool SelfCheck::DoubtsLossOf(ShardId shard) const {
  const pb::ShardState& state = cluster_.shard(shard);
  if (state.silent_machines().empty() || cluster_.clock.now() < TimeToHearAll(cluster_))
    return false;
  // No step is saved without every shard. So if a task goes on saving, it is the master that is
  // deaf. One new step proves nothing, since a busy worker may learn late that it was saved.
  const Moment missed_at = std::max(cluster_.shards[shard].last_present, Moment());
  if (followed_advance_ > missed_at + kLatestReportOfStep) return true;
  // Otherwise the shard is probably down, and the doubt need only come before it is given up.
  const Duration patience = PatienceWithLostShard(cluster_, shard);
  return state.waited_ms() * 1ms >= std::min(kLongestStranding, patience);
}

bool SelfCheck::HasLongBeenStranded() {
  if (!IsStranded(cluster_) || AgentsAreStillArriving(cluster_))
    unstranded_at_ = cluster_.clock.now();
  return cluster_.clock.Since(unstranded_at_) >= kLongestStranding;
}

void SelfCheck::NoteProgress(Time now) {
  Moment least = Moment::max();
  advances_.resize(cluster_.workers.size());
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
    const Moment advance = cluster_.observed.task_advanced[id];
    const Moment before = std::exchange(advances_[id], advance);
    if (advance > before) followed_advance_ = std::max(followed_advance_, before);
    if (!cluster_.task(id).done()) least = std::min(least, advance);
  }
  if (least == least_advance_) return;
  has_seen_advance_ = least > Moment() && least != Moment::max();
  least_advance_ = least;
  least_advance_seen_ = now;
}

}  // namespace nightjar
