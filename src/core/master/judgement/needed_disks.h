// Finds the disks that a shard needs in order to commit again. Such a disk decides where its server
// runs, ahead of anything that the planner would prefer.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// The machine whose replica of this server's files a shard that cannot commit needs, if that
// machine is back and the server is free to be there.
std::optional<MachineId> ClaimedDisk(const Cluster& cluster, ServerId server);
// The same, unless a peer on that machine has yet to make way.
std::optional<MachineId> AwaitedDisk(const Cluster& cluster, ServerId server);
// Whether this running server keeps a peer from such a machine.
bool BlocksAwaitedDisk(const Cluster& cluster, ServerId server);

}  // namespace nightjar
