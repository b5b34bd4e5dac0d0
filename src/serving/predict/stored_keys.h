// Finds a built-in model's rows for the features that `encode` gives. A custom model's worker
// chooses its own keys.
#pragma once

#include "serving/predict/model.h"

namespace nightjar {

// For each of `given`, the key of its row in the matrix. A stored key stays as it is. A feature
// changes if the matrix is hashed, or if its column is under --share. Call it inside Model::Read.
std::vector<Key> StoredKeys(const Model& model, MatrixId matrix, std::span<const Key> given);

}  // namespace nightjar
