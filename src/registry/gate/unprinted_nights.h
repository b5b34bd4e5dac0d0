// Up to release 0.4.0, a custom worker's night got no fingerprint unless the worker counted every
// row of a Feed. `train` makes up for that once, from the night's own files.
#pragma once

#include "registry/model_io/input_history.h"

namespace nightjar {

// Gives each such night of `parent` its fingerprint. If one's files are no longer as they were, or
// unless it `may_read`, it gives up the nights that are left and says why. Blocks on storage.
absl::StatusOr<std::optional<std::string>> SupplyFingerprints(const pb::JobSpec& parent,
                                                              bool may_read,
                                                              pb::InputHistory& history);

}  // namespace nightjar
