// Agents that share the store and the secret, but are of another release. They have delegates of
// their own: see cluster/records/release.h.
#pragma once

#include "cluster/store/job_store.h"

namespace nightjar {

// A clause that names such agents, or nothing if none answers. Blocks for a few seconds at most.
absl::StatusOr<std::string> NameAgentsOfOtherReleases(const JobStore& store);

// Fails if an earlier release wrote `current`, and its agents still run. They could not read what
// this release would write, so their jobs would stop.
absl::Status CheckEarlierReleaseHasLeft(const JobStore& store, const pb::CurrentJob& current);

}  // namespace nightjar
