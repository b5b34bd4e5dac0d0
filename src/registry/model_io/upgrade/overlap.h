// Compares an input with the nights that release 0.2.0 trained, by the hashes that it stored. The
// files of this folder compute those again, so no hash or limit in them may change.
#pragma once

#include "registry/model_io/upgrade/upgrade.h"

namespace nightjar::upgrade {

// Two of the files that have the same size and ends, and begin with the same rows. `night` is from
// FingerprintFiles.
using FilePair = std::pair<size_t, size_t>;
absl::StatusOr<std::optional<FilePair>> FindCopy(const pb::TrainedNight& night,
                                                 const InputSurvey& input);

}  // namespace nightjar::upgrade
