// Replaces every kept version of a folder with a revision that has other parts, under the same
// number and job. See journal/forgetting.md.
//
// The reviser acts as a job that is newer than all others, and has a claim: see claims.h. So no
// cleaning removes its parts, and its swap of report.json overtakes the jobs that are under way.
// Each version changes in one swap, and old files go last, so a crash leaves every version whole.
#pragma once

#include <absl/functional/function_ref.h>

#include "registry/model_io/model_folder.h"

namespace nightjar {

// Is shown the kept versions before each pass has changed anything, and may refuse them.
using PlanRevision = absl::FunctionRef<absl::Status(std::span<const Manifest* const> versions)>;

// Returns the revisions of `versions`, in their order. It names new parts as files of `reviser`,
// and gives each revision the reviser's generation as its Series.forgotten_at. It is called again
// if the folder changes meanwhile.
using Revise = absl::FunctionRef<absl::StatusOr<std::vector<Manifest>>(
    std::span<const Manifest* const> versions, const pb::JobSpec& reviser)>;

// Once it succeeds, the folder has no file of an older job but those that the revisions name.
absl::Status ReviseVersions(const std::string& url, PlanRevision plan, Revise revise);

}  // namespace nightjar
