// What of the master's state goes into a save point, and comes out of one: see safety/cuts.h.
#pragma once

#include "core/protocol/master_state.pb.h"

namespace nightjar {

// All that ResumeFromSavePoint needs of a state.
pb::MasterState StateForSavePoint(const pb::MasterState& state);

// Gives a new job's state the tasks and grants of a save point. No task has a machine, and each
// that is not done has a new attempt, which must be fenced.
void ResumeFromSavePoint(const pb::SavePointManifest& manifest, pb::MasterState& state);

}  // namespace nightjar
