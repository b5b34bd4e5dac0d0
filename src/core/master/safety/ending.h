// The one rule for ending a server that may still be alive. A process that has run since it was in
// sync can lead its shard on its own word, whereas its disk needs a proof: see recovery.h. So it is
// ended only if its shards could go on even though another of their machines is already lost.
// See journal/ending-a-server.md.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// From the laxest to the strictest.
enum class Ending {
  kAllowed,
  kAfterWithdrawal,  // It must leave its shards, and run on until they have a commit bound.
  kRefused,
};

// The master has wanted to end the server's newest attempt from `wanted_since` on.
Ending MayEndServer(const Cluster& cluster, ServerId id, Moment wanted_since);

// Whether the disks at hand could lead the shard without its silent replicas.
bool EnoughDisksAreBack(const Cluster& cluster, ShardId shard);
// Whether giving up this silent server would let a shard recover from another disk.
bool AnotherDiskIsBack(const Cluster& cluster, ServerId server);

}  // namespace nightjar
