// The dense part of a deep model, which training and scoring share: cross layers as in DCN-v2, if
// there are any, and then ReLU layers that end in one unit for each output.
#pragma once

#include <span>
#include <vector>

#include "learn/models/deep/folded_columns.h"
#include "learn/models/deep/layout.h"
#include "learn/models/deep/multiply.h"

namespace nightjar {

// Whether the embeddings go straight into a hidden layer, as FoldedColumns needs.
inline bool CanFoldColumns(const pb::JobSpec& job) {
  return job.cross_layers() == 0 && LayersEnd(job) > int{kFirstLayerMatrix} + 1;
}

// The weights, which any number of passes may read at once.
class DeepNetwork {
 public:
  enum class Use { kScoring, kLearning };
  static constexpr int kLoadParts = 4;

  // `job` must pass IsDeepModel.
  DeepNetwork(const pb::JobSpec& job, Use use, const Multiplier& multiplier = kFloatMultiplier);

  // From the next Load on, a pass gets each column at its place, except for the last `folded`
  // places, which are left to FoldedColumns. The vectors follow the columns that it gets.
  void Arrange(std::span<const uint32_t> places, size_t folded);
  // Copies all rows of one matrix. Several threads may load different matrices, or different parts.
  void Load(int matrix, std::span<const float> values);
  void LoadPart(int matrix, int part, std::span<const float> values);

  const FoldedWeights& folded() const { return folded_; }

 private:
  friend class NetworkPass;

  // A product with a matrix that has a row for each input, and then one of biases.
  struct Layer {
    size_t inputs = 0;
    size_t outputs = 0;
    Turned stored = Turned::kNo;
    size_t folded = 0;  // Further inputs, which a pass does not see.
    PlainVector<float> biases;
    Factor forward;
    Factor backward;  // The transpose.
    const Multiplier* backward_multiplier = nullptr;
  };

  size_t PlaceOfRow(int matrix, size_t row) const;

  Use use_;
  const Multiplier& multiplier_;
  size_t width_;  // Of an embedding.
  size_t vector_inputs_;
  int layers_end_;
  std::vector<uint32_t> places_;  // By column. Empty while each is at its own.
  std::vector<Layer> layers_;     // By matrix.
  std::vector<float> last_;  // The last layer's weights, as [output][input]: not worth packing.
  FoldedWeights folded_;
};

// One thread's way through a network, a few rows at a time.
class NetworkPass {
 public:
  // A whole number of blocks, and few enough that their values stay in cache.
  static constexpr size_t kMostRows = 192;

  explicit NetworkPass(const DeepNetwork& network);

  // To be filled before Forward.
  Grid& inputs() { return stages_[first_].values; }
  // Likewise, by FoldedColumns, if the network has folded columns.
  Grid& first_sums() { return stages_[kFirstLayerMatrix + 1].values; }
  // Adds the network's first output to each row's margin.
  void Forward(std::span<float> margins);
  // Between Forward and Backward: sets the rows' margins of an output after the first.
  void FindFurther(int output, std::span<float> margins) const;
  // Follows Forward, with the loss's derivative by each margin, as [output][row]. Adds to the
  // gradients, and returns the derivatives by the inputs.
  GridView Backward(std::span<const float> slopes);
  // After Backward: the derivatives by the first layer's sums.
  const Grid& first_slopes() const { return stages_[kFirstLayerMatrix + 1].values; }

  // The gradients lack the last rows until this is called.
  void FinishGradients();
  void ClearGradients() { has_gradients_ = false; }
  // Adds those of one row of a matrix, if there are any.
  void AddGradients(int matrix, size_t row, const FoldedColumns& folded, float* sums) const;

 private:
  struct Stage {
    Grid values;  // Each row's inputs to the layer. Backward leaves their slopes here.
    Grid gates;   // The outputs of a cross layer's second half.
    // A product of these two reads and writes all gradients, so they gather several passes' rows.
    Factor piled_values;
    Factor piled_slopes;
    Grid gradients;
    PlainVector<float> bias_gradients;
  };

  void Advance(int matrix, size_t rows, const Grid& values, Grid& outputs);
  void Retreat(int matrix, size_t rows, const Grid& output_slopes, Grid& input_slopes, bool adds);
  void RetreatFromOutputs(size_t rows, std::span<const float> slopes);
  std::span<const float> LastWeights(size_t output) const;

  const DeepNetwork& network_;
  int matrices_;
  int first_;                  // The matrix that meets the inputs.
  int last_;                   // The one that gives the output.
  std::vector<Stage> stages_;  // By matrix.
  Grid spare_slopes_;
  Grid further_slopes_;  // What the outputs after the first add to the last layer's input slopes.
  Factor left_;
  bool has_gradients_ = false;
  size_t piled_passes_ = 0;
};

// After a pass's Forward, which has made the rows' `margins` of the first output: puts those of
// each further output `step` behind the one before, and applies the outputs' gains.
void FinishOutputs(const pb::InputSpec& input, const NetworkPass& pass, size_t rows, float* margins,
                   size_t step);

void AddFloats(std::span<const float> values, float* sums);

}  // namespace nightjar
