// Converts the blocks in earlier releases' snapshots to today's, which are all that a table knows.
#pragma once

#include "core/table/table.h"

namespace nightjar {

using BlockVisitor = std::function<absl::Status(const RowBlock&)>;

// Calls `restore` with the blocks that say what `stored` says. Usually that is `stored` itself.
absl::Status UpgradeSnapshotBlock(const pb::MatrixSpec& matrix, const RowBlock& stored,
                                  const BlockVisitor& restore);

}  // namespace nightjar
