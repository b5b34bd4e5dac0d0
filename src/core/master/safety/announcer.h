// Tells agents and processes what the saved state says: launches, stops, placements, grants.
#pragma once

#include "core/master/state/outbox.h"
#include "core/master/state/state_editor.h"

namespace nightjar {

// Sends everyone whatever they have not had yet.
void AnnounceChanges(StateEditor& state, Outbox& outbox);
void AnnounceEnd(StateEditor& state, Outbox& outbox);

}  // namespace nightjar
