// When the master gives a lost shard up, so that a continuation can take over from the job.
//
// Giving up discards acknowledged updates, although their disks may yet return. So the master waits
// for longer than any pause that the job must survive, and for as long as a continuation would have
// no room. docs/reference/continuations.md has the rules, and journal/continuations.md the reasons.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// How long the shard's machines may stay silent before a continuation takes over.
Duration PatienceWithLostShard(const Cluster& cluster, ShardId shard);

// Whether the machines that report could hold two replicas of every shard, and the fewest workers.
bool ContinuationFits(const Cluster& cluster);

// The record of the continuation that would take over now.
pb::Continuation PlanContinuation(const Cluster& cluster, const std::string& cause);

// For status: a sentence that says what happens if the shard's machines stay away.
std::string DescribeOutlook(const Cluster& cluster, ShardId shard);

}  // namespace nightjar
