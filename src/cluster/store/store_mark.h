// An agent's copy of the last pb::StoreMark of a job. It lies beside the job's servers' folders,
// and goes with them. Calls block.
#pragma once

#include "cluster/store/state_folder.h"
#include "core/protocol/control.pb.h"

namespace nightjar {

// Empty if there is none.
pb::StoreMark RecallStoreMark(const StateFolder& folder, const std::string& job);
// A failure is ignored: a mark that lags never blames a sound store.
void KeepStoreMark(const StateFolder& folder, const std::string& job, const pb::StoreMark& mark);
// For a machine whose last server of the job has moved.
void RemoveStoreMark(const StateFolder& folder, const std::string& job);

}  // namespace nightjar
