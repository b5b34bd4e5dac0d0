// Takes some keys' rows out of the parts of a folder's versions. Each part is rewritten by itself,
// so deltas stay deltas, and versions go on sharing their bases.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "nightjar/types.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

// By a matrix's number and its `rows`, since a hashed matrix has other keys once it has grown.
using KeysOfMatrices = std::map<std::pair<MatrixId, uint64_t>, absl::flat_hash_set<Key>>;

struct ReducedVersion {
  pb::ModelIndex index;
  uint64_t removed_rows = 0;  // Of its weights.
};

// Writes a copy of each part that has a row, optimizer state or count of the keys. The copies are
// named as files of `writer`, and lie in its `out`. Returns the versions with those copies.
absl::StatusOr<std::vector<ReducedVersion>> RemoveRows(std::span<const Manifest* const> versions,
                                                       const KeysOfMatrices& keys,
                                                       const pb::JobSpec& writer);

}  // namespace nightjar
