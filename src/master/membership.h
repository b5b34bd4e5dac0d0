// Each shard's in-sync set, joiners and primary. Every change gets a new epoch.
#pragma once

#include "master/cluster.h"

namespace nightjar {

// Brings the shard's configuration into line with the newest attempts and their reports.
void ReviewShard(Cluster& cluster, ShardId shard);

// The fewest other in-sync copies that any shard counting on this server has. Only copies that
// are reporting on time count.
uint32_t CopiesWithout(const Cluster& cluster, ServerId server);
// The same for one of its shards.
uint32_t CopiesWithout(const Cluster& cluster, ServerId server, ShardId shard);

}  // namespace nightjar
