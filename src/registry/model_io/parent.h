// The version that a job starts from, which a server that restarts may have to read again.
#pragma once

#include "registry/model_io/manifest.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {

// Copies that version among the job's working files in job.out, for when nothing can stop its own
// folder from removing it.
absl::Status CopyParent(const pb::JobSpec& job);

// These give the copy, if there is one and the original has gone. NotFound if there is neither.
absl::StatusOr<Manifest> ReadParentManifest(const pb::JobSpec& job);
PartLocator FilesOfParent(const pb::JobSpec& job);  // The job must outlive it.

// Whether `forget` has revised the job's parent since the job began. False if --init cannot tell.
bool HasRevisedParent(const pb::JobSpec& job);

}  // namespace nightjar
