// Decides what to do about a process on a slow machine. For a server it predicts when the job
// would end if the server stayed, handed over its lead, moved, or was put on probation.
#pragma once

#include "core/master/judgement/pace.h"

namespace nightjar {

struct Relief {
  std::optional<MachineId> move_to;  // Otherwise it is a server, and gives up its lead.
  bool probation = false;            // It also leaves its shards' in-sync sets: see probation.h.
};

// Nothing if it is best left alone. Servers move only while all of them are whole.
std::optional<Relief> ChooseRelief(const Cluster& cluster, const Laggard& laggard,
                                   bool servers_are_whole);

// Whether the job has enough left to do to gain from a copy of the server's shards.
bool IsWorthCopying(const Cluster& cluster, ServerId server);

}  // namespace nightjar
