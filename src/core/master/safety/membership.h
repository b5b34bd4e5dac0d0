// Each shard's in-sync set, joiners and primary. Every change gets a new epoch.
#pragma once

#include "core/master/state/state_editor.h"

namespace nightjar {

// Brings the shard's configuration into line with the newest attempts and their reports.
void ReviewShard(StateEditor& state, ShardId shard);

}  // namespace nightjar
