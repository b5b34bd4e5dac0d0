// Decides which rows a warm start leaves out of its files, by comparing them with the parent's
// files. Nothing is remembered during the job, so any replica gives the same answer, whatever it
// has been through. See journal/deltas.md.
#pragma once

#include <map>

#include "registry/model_io/row_changes.h"
#include "registry/model_io/shard_rows.h"

namespace nightjar {

// For the matrices of which a part holds only the changes. Empty for a whole part.
using DeltaPlan = std::map<std::pair<MatrixId, Plane>, RowChanges>;

// One plan for each of `parts`, whose shards are set. Fills in their delta_matrices and spared
// bytes. Fails only transiently: without a sound parent, the parts are whole.
absl::StatusOr<std::vector<DeltaPlan>> PlanDeltas(const ShardRows& shard,
                                                  std::span<pb::ModelPart> parts);

}  // namespace nightjar
