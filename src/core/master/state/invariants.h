// What must hold between one saved state of the master and the next. The master checks this before
// every save, so a mistaken decision ends the process before the store or any other process sees
// it.
#pragma once

#include "core/protocol/master_state.pb.h"

namespace nightjar {

// Ends the process unless `next` may follow `saved`.
void CheckSuccession(const pb::MasterState& saved, const pb::MasterState& next);

}  // namespace nightjar
