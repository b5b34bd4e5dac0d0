// Where a deep model keeps its weights. Part of the model format.
//
// The first matrix has a row for each feature: its linear weight, and then its embedding. Each
// further matrix is a layer, with a row of weights for each of the layer's inputs and one of
// biases.
#pragma once

#include <numeric>
#include <vector>

#include "registry/model_io/features.h"

namespace nightjar {

// All of a network is pulled and pushed in each step, and must fit in a frame with its embeddings.
constexpr uint64_t kMostNetworkWeights = uint64_t{1} << 24;

inline size_t LayerInputs(const pb::JobSpec& job, int matrix) {
  return matrix == kFirstLayerMatrix ? job.input().columns_size() * EmbeddingWidth(job)
                                     : job.matrices(matrix - 1).width();
}

// Input i has row i, and the biases have the last.
inline std::vector<Key> LayerKeys(const pb::JobSpec& job, int matrix) {
  std::vector<Key> keys(job.matrices(matrix).rows());
  std::iota(keys.begin(), keys.end(), Key{0});
  return keys;
}

inline uint64_t NetworkWeights(const pb::JobSpec& job) {
  uint64_t weights = 0;
  for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
    weights += (LayerInputs(job, matrix) + 1) * job.matrices(matrix).width();
  }
  return weights;
}

// Whether `job`, which may come from a damaged file, has this layout.
inline bool IsDeepModel(const pb::JobSpec& job) {
  const auto& matrices = job.matrices();
  if (matrices.size() < 2 || matrices[kEmbeddingMatrix].width() < 2 ||
      matrices.rbegin()->width() != 1 || job.input().columns().empty() ||
      matrices[kEmbeddingMatrix].rows() != 0) {
    return false;
  }
  for (int matrix = kFirstLayerMatrix; matrix < matrices.size(); ++matrix) {
    if (matrices[matrix].rows() != LayerInputs(job, matrix) + 1) return false;
  }
  return NetworkWeights(job) <= kMostNetworkWeights;
}

}  // namespace nightjar
