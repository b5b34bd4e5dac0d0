// Writes a finished shard's files.
#pragma once

#include "registry/model_io/delta_plan.h"

namespace nightjar {

// Writes the shard to job.out as `parts`, whose shards and names are set, and fills in their sizes,
// checksums and counts. There is a plan for each part.
absl::Status WriteParts(const ShardRows& shard, std::span<const DeltaPlan> plans,
                        std::span<pb::ModelPart> parts);

}  // namespace nightjar
