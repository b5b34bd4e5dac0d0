// A suspended job has no processes that could hear of its cancellation, so a store that is restored
// from a backup would resume it. The agents that read the store remember it on their disks.
#pragma once

#include "cluster/store/job_store.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

// Notes the cancellations in `seen`, and ends again any run that is noted as cancelled. Unless this
// succeeds, no job may be resumed from `seen`. Blocks.
absl::Status UpholdCancellations(const StateFolder& folder, const JobStore& store,
                                 const pb::CurrentJob& seen);

}  // namespace nightjar
