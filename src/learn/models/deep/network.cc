#include "learn/models/deep/network.h"

#include "base/status.h"
#include "base/vectorize.h"
#include "learn/models/deep/multiply.h"

namespace nightjar {
namespace {

NJ_VECTORIZED void GatherEmbeddings(std::span<const FeatureUse> uses, const float* const* weights,
                                    size_t first_row, size_t width, float* inputs, size_t step,
                                    float* margins) {
  for (const FeatureUse& use : uses) {
    const float* __restrict from = *weights++;
    float* __restrict to = inputs + (use.row - first_row) * step + use.column * width;
    const float share = use.share;
    margins[use.row - first_row] += share * from[0];
    for (size_t i = 0; i < width; ++i) to[i] += share * from[1 + i];
  }
}

NJ_VECTORIZED void ScatterSlopes(std::span<const FeatureUse> uses, float* const* gradients,
                                 size_t first_row, size_t width, const float* input_slopes,
                                 size_t step, const float* slopes) {
  for (const FeatureUse& use : uses) {
    const float* __restrict from = input_slopes + (use.row - first_row) * step + use.column * width;
    float* __restrict to = *gradients++;
    const float share = use.share;
    to[0] += share * slopes[use.row - first_row];
    for (size_t i = 0; i < width; ++i) to[1 + i] += share * from[i];
  }
}

NJ_VECTORIZED void Rectify(std::span<float> values) {
  for (float& value : values) value = value < 0 ? 0 : value;
}

NJ_VECTORIZED void KeepWhereActive(std::span<float> slopes, const float* __restrict activations) {
  for (size_t i = 0; i < slopes.size(); ++i) slopes[i] = activations[i] > 0 ? slopes[i] : 0;
}

}  // namespace

DeepNetwork::Grid::Grid(size_t rows, size_t columns)
    : step(PadToLanes(columns + 1)), values(hwy::AllocateAligned<float>(rows * step)) {
  NJ_CHECK(values != nullptr);
  std::fill_n(values.get(), rows * step, 0.0F);
}

DeepNetwork::DeepNetwork(const pb::JobSpec& job)
    : width_(EmbeddingWidth(job)), outputs_(kMostRows, 1) {
  for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
    const size_t inputs = LayerInputs(job, matrix);
    const size_t outputs = job.matrices(matrix).width();
    layers_.push_back({inputs, outputs, Grid(inputs + 1, outputs), Grid(kMostRows, inputs)});
  }
}

std::span<float> DeepNetwork::LayerRow(int matrix, size_t place) {
  const Layer& layer = layers_[matrix - kFirstLayerMatrix];
  return {layer.weights.row(place), layer.outputs};
}

std::span<const float> DeepNetwork::LayerGradient(int matrix, size_t place) const {
  const Layer& layer = layers_[matrix - kFirstLayerMatrix];
  return {layer.gradients.row(place), layer.outputs};
}

void DeepNetwork::Forward(std::span<const FeatureUse> uses, const float* const* weights,
                          size_t first_row, std::span<float> margins) {
  const size_t rows = margins.size();
  const Grid& embedded = layers_[0].activations;
  std::fill_n(embedded.row(0), rows * embedded.step, 0.0F);
  std::ranges::fill(margins, 0);
  GatherEmbeddings(uses, weights, first_row, width_, embedded.row(0), embedded.step,
                   margins.data());
  for (size_t i = 0; i < layers_.size(); ++i) {
    const Layer& layer = layers_[i];
    const Grid& in = layer.activations;
    const Grid& out = i + 1 < layers_.size() ? layers_[i + 1].activations : outputs_;
    if (i > 0) Rectify({in.row(0), rows * in.step});
    for (size_t row = 0; row < rows; ++row) in.row(row)[layer.inputs] = 1;
    Multiply({rows, layer.inputs + 1, PadToLanes(layer.outputs), in.row(0), in.step, 1,
              layer.weights.row(0), layer.weights.step, out.row(0), out.step});
  }
  for (size_t row = 0; row < rows; ++row) margins[row] += *outputs_.row(row);
}

void DeepNetwork::BeginLearning() {
  for (Layer& layer : layers_) {
    if (!layer.gradients.values) {
      layer.transposed = Grid(layer.outputs, layer.inputs);
      layer.gradients = Grid(layer.inputs + 1, layer.outputs);
      layer.slopes = Grid(kMostRows, layer.inputs);
    }
    std::fill_n(layer.gradients.row(0), (layer.inputs + 1) * layer.gradients.step, 0.0F);
    // In strips, so that each cache line of the result is written at once.
    for (size_t first = 0; first < layer.inputs; first += kProductLanes) {
      const size_t end = std::min(first + kProductLanes, layer.inputs);
      for (size_t output = 0; output < layer.outputs; ++output) {
        float* to = layer.transposed.row(output);
        for (size_t input = first; input < end; ++input) {
          to[input] = layer.weights.row(input)[output];
        }
      }
    }
  }
}

void DeepNetwork::Backward(std::span<const FeatureUse> uses, float* const* gradients,
                           size_t first_row, std::span<const float> slopes) {
  const size_t rows = slopes.size();
  for (size_t row = 0; row < rows; ++row) *outputs_.row(row) = slopes[row];
  for (size_t i = layers_.size(); i-- > 0;) {
    const Layer& layer = layers_[i];
    const Grid& in = layer.activations;
    const Grid& out = i + 1 < layers_.size() ? layers_[i + 1].slopes : outputs_;
    Multiply({layer.inputs + 1, rows, PadToLanes(layer.outputs), in.row(0), 1, in.step, out.row(0),
              out.step, layer.gradients.row(0), layer.gradients.step, /*adds=*/true});
    Multiply({rows, layer.outputs, PadToLanes(layer.inputs), out.row(0), out.step, 1,
              layer.transposed.row(0), layer.transposed.step, layer.slopes.row(0),
              layer.slopes.step});
    if (i > 0) KeepWhereActive({layer.slopes.row(0), rows * layer.slopes.step}, in.row(0));
  }
  const Grid& embedded = layers_[0].slopes;
  ScatterSlopes(uses, gradients, first_row, width_, embedded.row(0), embedded.step, slopes.data());
}

}  // namespace nightjar
