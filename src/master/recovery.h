// Finds a leader for a shard that has lost its whole in-sync set.
#pragma once

#include "master/cluster.h"

namespace nightjar {

// Sets the shard's `recovered` copy, or the `obstacle` to one, or fails the job if none can come.
// Call it before each ReviewShard.
void ReviewRecovery(Cluster& cluster, ShardId shard);

// Whether giving up this silent server would let a shard recover from another holder's disk.
bool AnotherHolderIsBack(const Cluster& cluster, ServerId server);

}  // namespace nightjar
