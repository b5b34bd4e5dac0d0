// Decides which attempts should end, and when new ones should be placed. Whether a server may end
// is for safety/ending.h to say.
#pragma once

#include "core/master/judgement/liveness.h"

namespace nightjar {

struct Decision {
  Verdict verdict;
  std::optional<MachineId> move_to = std::nullopt;  // Otherwise placement chooses later.
  // The server leaves its shards, but its attempt does not end. If its machine wakes, it joins them
  // again with the rows that it has in memory. See journal/set-aside.md.
  bool sets_aside = false;
};

std::optional<Decision> DecideOnServer(const Cluster& cluster, const Liveness& liveness,
                                       ServerId id);
std::optional<Decision> DecideOnWorker(const Cluster& cluster, const Liveness& liveness,
                                       TaskIndex id, bool workers_can_be_placed);

// Whether to give up the first attempt of a server for which there is no machine. Its shards count
// on that attempt, and without it they can start as they would go on after a loss.
bool StartsWithout(const Cluster& cluster, ServerId id);

// Why the job must fail, if a shard is down and this server has its files in an unknown format.
std::optional<std::string> FindOtherRelease(const Cluster& cluster, ServerId id);
// Whether to wait for more agents before placing anything, lest the first get the whole job.
bool AgentsAreStillArriving(const Cluster& cluster);
// Whether a new job's servers can all have machines that run no workers. They then start loading
// while the workers' agents arrive.
bool ServersAgentsHaveArrived(const Cluster& cluster);
// How long a slot that keeps crashing waits, so that a passing cause such as a full disk can pass.
Duration LaunchDelay(const Cluster& cluster, Slot slot);
// The slot, which has no machine, has waited for that long.
bool MayStart(const Cluster& cluster, Slot slot);

// Whether it counts as one of the slot's crashes.
bool IsOwnFault(const Cluster& cluster, Slot slot, const Verdict& verdict);
// Whether the successor should avoid the machine.
bool BlamesMachine(const Cluster& cluster, Slot slot, const Verdict& verdict);
// Whether the slot has crashed so often without progress that the job should fail. A server that
// its shards can spare never has.
bool CrashedTooOften(const Cluster& cluster, Slot slot, const Verdict& verdict);

}  // namespace nightjar
