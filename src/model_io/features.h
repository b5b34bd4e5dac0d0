// Where the built-in models keep each feature's weight. Part of the model format.
#pragma once

#include <algorithm>

#include "nightjar/rows.h"
#include "nightjar/types.h"
#include "protocol/job.pb.h"

namespace nightjar {

// The bias, or a factorization's global mean, is the first value of this row. Its matrix has
// summed_rows = 1. No feature maps to key 0 of any matrix.
constexpr MatrixId kBiasMatrix = 0;
constexpr Key kBiasKey = 0;

// A factorization machine has the matrices of lr, and then those of models/fm/fields.h.
inline int LinearMatrices(const pb::JobSpec& job) {
  return job.matrices_size() - (job.model() == pb::JobSpec::FM ? 2 : 0);
}

// `rows` is MatrixSpec::rows: at least 2, or 0 for a sparse matrix.
constexpr Key KeyOfFeature(Feature feature, uint64_t rows) {
  if (rows == 0) return std::max<Key>(feature, 1);
  return 1 + static_cast<Key>((static_cast<__uint128_t>(feature) * (rows - 1)) >> 64);
}

// For libsvm, which has no columns. It uses the low bits, as the key uses the high ones.
constexpr MatrixId MatrixOfFeature(Feature feature, uint32_t matrices) {
  return static_cast<MatrixId>(((feature & 0xffffffff) * matrices) >> 32);
}

}  // namespace nightjar
