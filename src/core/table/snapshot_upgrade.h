// Converts the blocks in earlier releases' snapshots and models to today's, which are all that a
// table knows.
#pragma once

#include "core/table/table.h"

namespace nightjar {

using BlockVisitor = std::function<absl::Status(const RowBlock&)>;

// Calls `restore` with the blocks that say what `stored` says. Usually that is `stored` itself.
absl::Status UpgradeSnapshotBlock(const pb::MatrixSpec& matrix, const RowBlock& stored,
                                  const BlockVisitor& restore);

// A model's block of Plane::kCounts, as IdCounts::Export gives it today. If it had to be converted,
// the result lies in `keys`, which may hold the stored ones, and `values`.
RowBatch UpgradeExportedCounts(const RowBatch& stored, std::vector<Key>& keys, Bytes& values);

}  // namespace nightjar
