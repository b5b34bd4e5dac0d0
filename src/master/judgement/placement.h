// Chooses machines for attempts.
#pragma once

#include "master/sizing.h"
#include "master/state/cluster.h"

namespace nightjar {

// The best machine that may take a new attempt of this slot now, if there is any. The slot's
// present attempt is taken to be gone.
std::optional<MachineId> ChooseMachine(const Cluster& cluster, Slot slot);

// The machine whose replica of this server's files a shard without a primary is waiting for, if
// that machine is back.
std::optional<MachineId> AwaitedDisk(const Cluster& cluster, ServerId server);
// Whether this running server keeps a peer from such a machine.
bool BlocksAwaitedDisk(const Cluster& cluster, ServerId server);

// A machine to which moving this attempt would ease an overloaded one for good.
std::optional<MachineId> ChooseRoomierMachine(const Cluster& cluster, Slot slot);

// Another machine with a free core and no server, to which a slow attempt could move. One that
// was found slow itself is the last resort, since that verdict may have been wrong.
std::optional<MachineId> ChooseSpareMachine(const Cluster& cluster, Slot slot);

// An attempt there has lately set the job's pace.
bool FoundSlow(const Cluster& cluster, const MachineView& machine);
bool InTrouble(const Cluster& cluster, const MachineView& machine);

}  // namespace nightjar
