// A split of many small files travels and waits compressed. A million files then take some 20 MB
// of the master's memory, and a worker unpacks only the splits that it is reading.
#pragma once

#include <string>

#include "base/status.h"
#include "job/job.pb.h"

namespace nightjar {

// One zstd frame, with a checksum.
std::string PackBytes(std::string_view bytes);

// Leaves a split of few pieces as it is.
pb::Split PackSplit(pb::Split split);
// Takes either kind.
absl::StatusOr<pb::Split> UnpackSplit(pb::Split split);

}  // namespace nightjar
