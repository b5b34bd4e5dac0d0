// Finds a leader for a shard that has lost its whole in-sync set.
#pragma once

#include "core/master/state/state_editor.h"

namespace nightjar {

// Chooses the replica that may lead the shard again, or notes the obstacle to one, or fails the job
// if none can come. It must see every configuration before ReviewShard replaces it.
void ReviewRecovery(StateEditor& state, ShardId shard);

}  // namespace nightjar
