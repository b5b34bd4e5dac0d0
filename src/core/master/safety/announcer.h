// Tells agents and processes what the saved state says: launches, stops, placements, grants.
#pragma once

#include "core/master/state/master_state.h"
#include "core/master/state/outbox.h"

namespace nightjar {

// Sends everyone whatever they have not had yet.
void AnnounceChanges(MasterState& state, Outbox& outbox);
void AnnounceEnd(MasterState& state, Outbox& outbox);

}  // namespace nightjar
