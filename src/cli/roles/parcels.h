// Copies a server's folder to another agent, by way of a delegate.
#pragma once

#include <atomic>

#include "cluster/records/cluster.pb.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

// `label` names the receiver, the job and the server. Once this succeeds, the receiver has the
// whole folder, synced. Blocks, and gives up soon after `stop` is set.
absl::Status SendFolder(const StateFolder& state, pb::Parcel label, const std::string& secret,
                        const std::string& delegate, const std::atomic<bool>& stop);

// Whether the server has a folder here that was not handed over since the job's last run.
bool IsBlockedByOldFiles(const StateFolder& state, const pb::Parcel& parcel);

// Blocks. The folder appears only when it is whole, and never replaces one that is there. One that
// was handed over since the job's last run counts as the copy, if it has the same bytes.
absl::Status TakeParcel(const StateFolder& state, const pb::Parcel& parcel);

// Removes what copies of this job's servers left when they were broken off.
void RemoveHalfCopies(const StateFolder& state, const std::string& job);

}  // namespace nightjar
