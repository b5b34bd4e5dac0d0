// Converts the records that earlier releases left in the store to today's form. JobStore does so
// whenever it reads one.
#pragma once

#include "cluster/store/job_store.h"

namespace nightjar {

void UpgradeJobRecord(pb::JobRecord& record);

// May read the job's record from `store`, and fails only if the store is unavailable.
absl::Status UpgradeCurrentJob(const JobStore& store, pb::CurrentJob& current);

}  // namespace nightjar
