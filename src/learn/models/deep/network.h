// A deep model's arithmetic on a few rows at a time, which training and scoring share:
// margin = the features' linear weights + a network of ReLU layers over their embeddings.
#pragma once

#include <hwy/aligned_allocator.h>

#include <span>
#include <vector>

#include "learn/models/deep/feature_lister.h"
#include "learn/models/deep/layout.h"

namespace nightjar {

// For one thread at a time.
class DeepNetwork {
 public:
  // A whole number of Multiply's tiles, and few enough that their activations stay in cache.
  static constexpr size_t kMostRows = 96;

  // `job` must pass IsDeepModel.
  explicit DeepNetwork(const pb::JobSpec& job);

  // The weights of the row of `matrix` that has this place in LayerKeys.
  std::span<float> LayerRow(int matrix, size_t place);
  // Writes each row's margin, less the model's bias. `weights` has the embedding matrix's row for
  // each use, and `first_row` is the uses' number for the first margin.
  void Forward(std::span<const FeatureUse> uses, const float* const* weights, size_t first_row,
               std::span<float> margins);

  // Call when the weights have been set. It clears the layers' gradients.
  void BeginLearning();
  // Follows Forward, with the loss's derivative by each margin. Adds to the layers' gradients, and
  // to `gradients`, which has a row like those of `weights` for each use.
  void Backward(std::span<const FeatureUse> uses, float* const* gradients, size_t first_row,
                std::span<const float> slopes);
  std::span<const float> LayerGradient(int matrix, size_t place) const;

 private:
  // Zeros at first. Rows are aligned to vectors, and have room for one more value than `columns`.
  struct Grid {
    Grid() = default;
    Grid(size_t rows, size_t columns);
    float* row(size_t i) const { return values.get() + i * step; }

    size_t step = 0;
    hwy::AlignedFreeUniquePtr<float[]> values;
  };

  struct Layer {
    size_t inputs;
    size_t outputs;
    Grid weights;      // A row for each input, and one of biases.
    Grid activations;  // Each row's inputs, followed by a 1 that multiplies the biases.
    // These three are for learning.
    Grid transposed;  // The weights without the biases.
    Grid gradients;
    Grid slopes;  // By each row's inputs.
  };

  size_t width_;
  std::vector<Layer> layers_;
  Grid outputs_;  // In Backward, their slopes.
};

}  // namespace nightjar
