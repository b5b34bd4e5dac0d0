// A sign of life in an agent's folder, for a scheduler's probes. An idle agent listens on no port.
#pragma once

#include "store/state_folder.h"

namespace nightjar {

// Call after each try to register.
void NoteAgentHealth(const StateFolder& folder, const absl::Status& registered);

// OK if an agent runs in the folder, and has lately tried to register. With `ready`, it must also
// have succeeded. Restarting an agent helps only if this fails without `ready`.
absl::Status CheckAgentHealth(const StateFolder& folder, bool ready);

}  // namespace nightjar
