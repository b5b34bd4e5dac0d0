// Where the saved state of a job that has no master expects its servers' files. A draining agent
// moves such files itself: see roles/handover.h.
#pragma once

#include "base/ids.h"
#include "protocol/master.pb.h"
#include "protocol/master_state.pb.h"

namespace nightjar {

// Whether the job would look for the server's files on that agent's machine.
bool ExpectsFilesOn(const pb::MasterState& state, ServerId server, const std::string& agent);

// Records that `to` now has an exact copy of the files that `from` had.
void NoteFilesMoved(pb::MasterState& state, ServerId server, const std::string& from,
                    const pb::AgentReport& to);

}  // namespace nightjar
