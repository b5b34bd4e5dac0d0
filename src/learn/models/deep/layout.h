// Where a deep model keeps its weights. Part of the model format.
//
// The first matrix has a row for each feature: its linear weight, and then its embedding. Each
// further matrix is a layer, with a row of weights for each of the layer's inputs and one of
// biases. The last layer has a unit for each output, and the linear weights add to the first unit.
// The first layer's inputs are each column's embedding, and then the numbers of each vector.
//
// Cross layers act first, but are stored last. Each turns x into x + inputs × Up(Down(x)), and has
// two matrices. Down is like any layer. Up is transposed, so that it too has a row for each input.
#pragma once

#include <utility>

#include "data/input/encode/vector_columns.h"
#include "job/outputs.h"
#include "registry/model_io/features.h"

namespace nightjar {

// All of a network is pulled and pushed in each step, and must fit in a frame with its embeddings.
constexpr uint64_t kMostNetworkWeights = uint64_t{1} << 24;

// A libsvm row is one list, whose items count by their values.
inline size_t InputColumns(const pb::InputSpec& input) {
  return input.format() == pb::InputSpec::LIBSVM ? 1 : input.columns_size();
}

inline size_t LayerInputs(const pb::JobSpec& job, int matrix) {
  return matrix == kFirstLayerMatrix
             ? InputColumns(job.input()) * EmbeddingWidth(job) + WidthOfVectors(job.input())
             : job.matrices(matrix - 1).width();
}

inline bool IsCrossUp(const pb::JobSpec& job, int matrix) {
  return matrix > LayersEnd(job) && (matrix - LayersEnd(job)) % 2 == 1;
}

inline uint64_t NetworkWeights(const pb::JobSpec& job) {
  uint64_t weights = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) weights += matrix.rows() * matrix.width();
  return weights;
}

// Whether `job`, which may come from a damaged file, has this layout.
inline bool IsDeepModel(const pb::JobSpec& job) {
  const auto& matrices = job.matrices();
  if (matrices.size() < 2 + int64_t{2} * job.cross_layers() ||
      matrices[kEmbeddingMatrix].width() < 2 || !HasSoundOutputs(job.input()) ||
      !std::ranges::all_of(job.input().encodings(), HasSoundVectorShape) ||
      std::cmp_not_equal(matrices[LayersEnd(job) - 1].width(), OutputCount(job.input())) ||
      InputColumns(job.input()) == 0 || matrices[kEmbeddingMatrix].rows() != 0) {
    return false;
  }
  for (int matrix = kFirstLayerMatrix; matrix < LayersEnd(job); ++matrix) {
    if (matrices[matrix].rows() != LayerInputs(job, matrix) + 1) return false;
  }
  const size_t inputs = LayerInputs(job, kFirstLayerMatrix);
  for (int down = LayersEnd(job); down < matrices.size(); down += 2) {
    const pb::MatrixSpec& up = matrices[down + 1];
    if (matrices[down].rows() != inputs + 1 || up.rows() != inputs ||
        up.width() != uint64_t{matrices[down].width()} + 1) {
      return false;
    }
  }
  return NetworkWeights(job) <= kMostNetworkWeights;
}

}  // namespace nightjar
