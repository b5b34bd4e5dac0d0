// How a reviser takes turns with other revisers and with jobs: see revise_versions.h. Nobody holds
// a lock, since a process may pause for ever. The swaps keep every order of events safe, and the
// waits here only spare work. So each wait ends by itself.
#pragma once

#include <absl/time/time.h>

#include <set>

#include "registry/model_io/model_folder.h"

namespace nightjar {

// The identity of one pass over the folder, which is newer than every job and every other reviser.
pb::JobSpec NewReviser(const ModelFolder& folder);

// The ids of the revisers that have a claim. They may be at work, or dead.
std::set<std::string> ClaimedRevisers(const ModelFolder& folder);

// Makes every swap of those revisers fail, and then removes their copies, which may fill the disk.
// Aborted if the folder changes meanwhile.
absl::Status EvictRevisers(const ModelFolder& folder);

// Waits until the revisers that are not in `own` have ended their turns, or for `patience`. True if
// there were any.
absl::StatusOr<bool> AwaitOtherRevisers(const ModelFolder& folder, const std::set<std::string>& own,
                                        absl::Duration patience);

// A reviser starts over whenever a job publishes, which frequent jobs could make it do for ever. So
// on a later pass it asks new jobs to wait for it, and says for how long at most.
absl::Status AskJobsToWait(const pb::JobSpec& reviser, absl::Duration time);
// For a pass that has lost a race, so that nobody waits for it. Its claim stays until it is
// evicted.
void EndTurn(const pb::JobSpec& reviser);
// For a job that is being submitted. Aborted if it has waited, since it must then read its parent
// again.
absl::Status YieldToRevisers(const ModelFolder& folder);

}  // namespace nightjar
