// Decides where every server and task should run, and returns the moves that lead there. It keeps
// no state, so a new master plans as the old one would have. Attempts carries the moves out.
//
// Moves are planned in the order of their priority, and each sees the room that those before it
// have taken:
//
// 1. Each shard gets a second machine, without which it cannot commit.
// 2. Each task gets a machine.
// 3. Shards get their further replicas. Servers leave draining machines, and hosts that have all
//    of a shard. Such a machine counts as lost already, so its servers get room as lost ones do.
// 4. Healthy work moves to a better place: see balance.h.
//
// A slot takes the best free room, as preference.h ranks it. Where there is none, or only on
// machines where the slot keeps failing, room.h searches for other moves that would make some.
// See journal/one-planner.md.
#pragma once

#include "core/master/judgement/arrangement.h"

namespace nightjar {

// Nothing makes way for a task or a third replica before it has had no machine for this long, since
// its last one may only be restarting.
constexpr Duration kWaitForRoom = kStallLimit;

// How much a plan may do. Each includes those before it.
enum class PlanScope : uint8_t {
  kPlaceServers,  // Those without a machine go to free room.
  kPlaceTasks,
  kUrgentMoves,  // Live attempts end for a drain, or for a slot that keeps failing.
  kEverything,   // This takes too long to be asked for at each review.
};

std::vector<MoveGroup> PlanMoves(const Cluster& cluster, PlanScope scope);

}  // namespace nightjar
