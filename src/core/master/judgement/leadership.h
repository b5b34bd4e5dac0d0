// Which replica should lead a shard. Any in-sync replica is a safe choice.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

const pb::Member& ChoosePrimary(const Cluster& cluster, ShardId shard, const Members& in_sync);

// Whether commits have waited too long for a joiner. They wait for it only in the epoch in which it
// nearly caught up, so a new epoch frees them.
bool JoinerHoldsCommits(const Cluster& cluster, ShardId shard);

}  // namespace nightjar
