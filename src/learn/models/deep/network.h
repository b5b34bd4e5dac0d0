// The dense part of a deep model, which training and scoring share: cross layers as in DCN-v2, if
// there are any, and then ReLU layers that end in one unit.
#pragma once

#include <span>
#include <vector>

#include "learn/models/deep/layout.h"
#include "learn/models/deep/multiply.h"

namespace nightjar {

// The weights, which any number of passes may read at once.
class DeepNetwork {
 public:
  enum class Use { kScoring, kLearning };

  // `job` must pass IsDeepModel.
  DeepNetwork(const pb::JobSpec& job, Use use, const Multiplier& multiplier = kFloatMultiplier);

  // Copies all rows of one matrix. Several threads may load different matrices.
  void Load(int matrix, std::span<const float> values);

 private:
  friend class NetworkPass;

  // A product with a matrix that has a row for each input, and then one of biases.
  struct Layer {
    size_t inputs = 0;
    size_t outputs = 0;
    Turned stored = Turned::kNo;
    Factor forward;
    Factor backward;  // The transpose, without the biases.
  };

  Use use_;
  const Multiplier& multiplier_;
  int layers_end_;
  std::vector<Layer> layers_;  // By matrix.
};

// One thread's way through a network, a few rows at a time.
class NetworkPass {
 public:
  // A whole number of every multiplier's tiles, and few enough that their values stay in cache.
  static constexpr size_t kMostRows = 192;

  explicit NetworkPass(const DeepNetwork& network);

  // To be filled before Forward.
  Grid& inputs() { return stages_[first_].values; }
  // Adds the network's output to each row's margin.
  void Forward(std::span<float> margins);

  void ClearGradients() { has_gradients_ = false; }
  // Follows Forward, with the loss's derivative by each margin. Adds to the gradients, and returns
  // the derivatives by the inputs.
  GridView Backward(std::span<const float> slopes);
  bool has_gradients() const { return has_gradients_; }
  const Grid& gradients(int matrix) const { return stages_[matrix].gradients; }

 private:
  struct Stage {
    // Each row's inputs to the layer, and a 1 for the biases. Backward leaves their slopes here.
    Grid values;
    Grid gates;  // The outputs of a cross layer's second half.
    Grid gradients;
  };

  Grid& AfterLayer(int matrix);
  Grid& AfterCross(int down);
  void Advance(int matrix, size_t rows, Grid& outputs);
  void Retreat(int matrix, size_t rows, const Grid& output_slopes, Grid& input_slopes, bool adds);

  const DeepNetwork& network_;
  int matrices_;
  int first_;                  // The matrix that meets the inputs.
  std::vector<Stage> stages_;  // By matrix.
  Grid outputs_;
  Grid spare_slopes_;
  Factor left_;
  Factor right_;
  bool has_gradients_ = false;
};

void AddFloats(std::span<const float> values, float* sums);

}  // namespace nightjar
