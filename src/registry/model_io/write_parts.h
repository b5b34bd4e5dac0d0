// Writes a finished shard's files.
#pragma once

#include "registry/model_io/delta_plan.h"
#include "registry/model_io/part_file.h"

namespace nightjar {

// Writes the shard to job.out as `parts`, whose shards and names are set, and fills in their sizes,
// checksums and counts. There is a plan for each part.
absl::Status WriteParts(const ShardRows& shard, std::span<const DeltaPlan> plans,
                        std::span<pb::ModelPart> parts);

// Gives `part` the sizes, checksums and layouts of its files.
void NoteFilesOfPart(const PartFile& weights, const PartFile& state, pb::ModelPart& part);

// Merges each delta part of the version with its bases, into new files. Returns all of its parts.
absl::StatusOr<std::vector<pb::ModelPart>> RewriteWhole(const std::string& folder,
                                                        const pb::ModelIndex& index);

}  // namespace nightjar
