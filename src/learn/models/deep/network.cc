#include "learn/models/deep/network.h"

#include "base/vectorize.h"

namespace nightjar {
namespace {

// These work on whole rows, with their padding, of grids that have the same step.
NJ_VECTORIZED void Rectify(size_t rows, Grid& grid) {
  for (float& value : std::span(grid.row(0), grid.row(rows))) value = value < 0 ? 0 : value;
}

NJ_VECTORIZED void ReplaceActive(size_t rows, const Grid& slopes, Grid& activations) {
  const float* __restrict from = slopes.row(0);
  float* __restrict to = activations.row(0);
  for (size_t i = 0, end = rows * slopes.step(); i < end; ++i) {
    const float slope = from[i];
    to[i] = to[i] > 0 ? slope : 0;
  }
}

// out = a × b + c, value by value. `c` may be null, and `out` may be one of the others.
NJ_VECTORIZED void MultiplyEach(size_t rows, const Grid& a, const Grid& b, const Grid* c,
                                Grid& out) {
  const float* x = a.row(0);
  const float* y = b.row(0);
  const float* z = c != nullptr ? c->row(0) : nullptr;
  float* to = out.row(0);
  for (size_t i = 0, end = rows * a.step(); i < end; ++i) {
    to[i] = x[i] * y[i] + (z != nullptr ? z[i] : 0);
  }
}

}  // namespace

DeepNetwork::DeepNetwork(const pb::JobSpec& job, Use use, const Multiplier& multiplier)
    : use_(use),
      multiplier_(multiplier),
      layers_end_(LayersEnd(job)),
      layers_(job.matrices_size()) {
  for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
    const size_t rows = job.matrices(matrix).rows();
    const size_t width = job.matrices(matrix).width();
    layers_[matrix] = IsCrossUp(job, matrix) ? Layer{width - 1, rows, Turned::kYes}
                                             : Layer{rows - 1, width, Turned::kNo};
  }
}

void DeepNetwork::Load(int matrix, std::span<const float> values) {
  Layer& layer = layers_[matrix];
  const bool turned = layer.stored == Turned::kYes;
  GridView weights{values.data(), layer.inputs + 1, layer.outputs};
  if (turned) std::swap(weights.rows, weights.columns);
  weights.step = weights.columns;
  multiplier_.SetRight(layer.forward, weights, layer.stored);
  if (use_ == Use::kScoring) return;
  --(turned ? weights.columns : weights.rows);
  multiplier_.SetRight(layer.backward, weights, turned ? Turned::kNo : Turned::kYes);
}

NetworkPass::NetworkPass(const DeepNetwork& network)
    : network_(network),
      matrices_(static_cast<int>(network.layers_.size())),
      first_(network.layers_end_ < matrices_ ? network.layers_end_ : int{kFirstLayerMatrix}),
      stages_(matrices_),
      outputs_(kMostRows, 1) {
  for (int matrix = kFirstLayerMatrix; matrix < matrices_; ++matrix) {
    const DeepNetwork::Layer& layer = network.layers_[matrix];
    Stage& stage = stages_[matrix];
    const bool turned = layer.stored == Turned::kYes;
    stage.values = Grid(kMostRows, layer.inputs + 1);
    if (turned) stage.gates = Grid(kMostRows, layer.outputs + 1);
    if (network.use_ == DeepNetwork::Use::kScoring) continue;
    stage.gradients =
        turned ? Grid(layer.outputs, layer.inputs + 1) : Grid(layer.inputs + 1, layer.outputs);
  }
}

Grid& NetworkPass::AfterLayer(int matrix) {
  return matrix + 1 < network_.layers_end_ ? stages_[matrix + 1].values : outputs_;
}

Grid& NetworkPass::AfterCross(int down) {
  return stages_[down + 2 < matrices_ ? down + 2 : kFirstLayerMatrix].values;
}

void NetworkPass::Advance(int matrix, size_t rows, Grid& outputs) {
  const DeepNetwork::Layer& layer = network_.layers_[matrix];
  Grid& values = stages_[matrix].values;
  for (size_t row = 0; row < rows; ++row) values.row(row)[layer.inputs] = 1;
  network_.multiplier_.SetLeft(left_, values.First(rows, layer.inputs + 1));
  network_.multiplier_.multiply(left_, layer.forward, outputs, false);
}

void NetworkPass::Forward(std::span<float> margins) {
  const size_t rows = margins.size();
  for (int down = network_.layers_end_; down < matrices_; down += 2) {
    Stage& up = stages_[down + 1];
    Advance(down, rows, up.values);
    Advance(down + 1, rows, up.gates);
    MultiplyEach(rows, inputs(), up.gates, &stages_[down].values, AfterCross(down));
  }
  for (int matrix = kFirstLayerMatrix; matrix < network_.layers_end_; ++matrix) {
    if (matrix != kFirstLayerMatrix) Rectify(rows, stages_[matrix].values);
    Advance(matrix, rows, AfterLayer(matrix));
  }
  for (size_t row = 0; row < rows; ++row) margins[row] += *outputs_.row(row);
}

void NetworkPass::Retreat(int matrix, size_t rows, const Grid& output_slopes, Grid& input_slopes,
                          bool adds) {
  const DeepNetwork::Layer& layer = network_.layers_[matrix];
  const Multiplier& multiplier = network_.multiplier_;
  const GridView values = stages_[matrix].values.First(rows, layer.inputs + 1);
  const GridView slopes = output_slopes.First(rows, layer.outputs);
  const bool turned = layer.stored == Turned::kYes;
  multiplier.SetLeft(left_, turned ? slopes : values, Turned::kYes);
  multiplier.SetRight(right_, turned ? values : slopes);
  multiplier.multiply(left_, right_, stages_[matrix].gradients, has_gradients_);
  multiplier.SetLeft(left_, slopes);
  multiplier.multiply(left_, layer.backward, input_slopes, adds);
}

GridView NetworkPass::Backward(std::span<const float> slopes) {
  const size_t rows = slopes.size();
  for (size_t row = 0; row < rows; ++row) *outputs_.row(row) = slopes[row];
  for (int matrix = network_.layers_end_ - 1; matrix != kFirstLayerMatrix; --matrix) {
    spare_slopes_.Reshape(kMostRows, network_.layers_[matrix].inputs + 1);
    Retreat(matrix, rows, AfterLayer(matrix), spare_slopes_, false);
    ReplaceActive(rows, spare_slopes_, stages_[matrix].values);
  }
  const size_t columns = network_.layers_[kFirstLayerMatrix].inputs;
  Grid& by_input = stages_[kFirstLayerMatrix].values;
  Retreat(kFirstLayerMatrix, rows, AfterLayer(kFirstLayerMatrix), by_input, false);

  // The inputs also multiply every gate. Those slopes gather apart, and join the others at the end.
  const Grid* through_gates = nullptr;
  for (int down = matrices_ - 2; down >= network_.layers_end_; down -= 2) {
    Stage& up = stages_[down + 1];
    spare_slopes_.Reshape(kMostRows, columns + 1);
    MultiplyEach(rows, by_input, inputs(), nullptr, spare_slopes_);
    MultiplyEach(rows, by_input, up.gates, std::exchange(through_gates, &up.gates), up.gates);
    Retreat(down + 1, rows, spare_slopes_, up.values, false);
    Retreat(down, rows, up.values, by_input, true);
  }
  if (through_gates != nullptr) {
    AddFloats({through_gates->row(0), through_gates->row(rows)}, by_input.row(0));
  }
  has_gradients_ = true;
  return by_input.First(rows, columns);
}

NJ_VECTORIZED void AddFloats(std::span<const float> values, float* __restrict sums) {
  for (size_t i = 0; i < values.size(); ++i) sums[i] += values[i];
}

}  // namespace nightjar
