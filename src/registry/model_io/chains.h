// A chain is a whole version and the deltas that build on it. One damaged file can spoil all of
// them, so a folder also keeps a spare: an earlier version from outside the chain.
#pragma once

#include <absl/functional/function_ref.h>

#include "registry/model_io/model_folder.h"

namespace nightjar {

bool AreOfOneChain(const Manifest& a, const Manifest& b);

// DataLoss if the version is damaged.
using VersionCheck = absl::FunctionRef<absl::Status(const Manifest&)>;

// The first of `numbers` that passes `check`, and shares no file with `version`. Null if there is
// none.
absl::StatusOr<const Manifest*> FindSpareVersion(const ModelFolder& folder,
                                                 std::span<const uint32_t> numbers,
                                                 const Manifest& version, VersionCheck check);

// Whether the job may write a delta. Its parent must be in the folder, under no lifecycle rule, and
// have a spare, unless --keep is 0.
absl::StatusOr<bool> MayExtendChain(const ModelFolder& folder, const pb::JobSpec& job);

// Whether a job's exported `delta` may be published as it is: the chain may still be extended, and
// its files are sound.
absl::StatusOr<bool> MayPublishDelta(const pb::JobSpec& job, const Manifest& delta,
                                     const Manifest& parent);

}  // namespace nightjar
