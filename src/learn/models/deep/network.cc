#include "learn/models/deep/network.h"

#include <algorithm>
#include <bitset>
#include <cmath>
#include <numeric>
#include <utility>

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

// after = before + inputs × gates, value by value. `after` may be `before`.
NJ_VECTORIZED void AdvanceThroughGates(size_t rows, const Grid& inputs, const Grid& gates,
                                       const Grid& before, Grid& after) {
  const float* const x = inputs.row(0);
  const float* const gate = gates.row(0);
  const float* const from = before.row(0);
  float* const to = after.row(0);
  const size_t size = rows * inputs.step();
#pragma omp simd
  for (size_t i = 0; i < size; ++i) to[i] = x[i] * gate[i] + from[i];
}

// Replaces the gates with their slopes, and sets `to` to `from` plus the inputs' slopes through the
// gates. `from` may be null or `to`. With `joins` it adds `slopes` too, and `to` may then be those.
NJ_VECTORIZED void RetreatThroughGates(size_t rows, const Grid& inputs, const float* slopes,
                                       float* gates, const float* from, bool joins, float* to) {
  const float* const x = inputs.row(0);
  const float own = joins ? 1 : 0;
  const size_t size = rows * inputs.step();
  const auto retreat = [&](auto earlier) __attribute__((always_inline)) {
#pragma omp simd
    for (size_t i = 0; i < size; ++i) {
      const float slope = slopes[i];
      to[i] = slope * (gates[i] + own) + earlier(i);
      gates[i] = slope * x[i];
    }
  };
  if (from == nullptr) return retreat([](size_t) { return 0.0F; });
  retreat([from](size_t i) { return from[i]; });
}

// `sums` has room for whole blocks.
NJ_VECTORIZED void AddUpRows(GridView rows, float* __restrict sums) {
  for (size_t column = 0; column < rows.columns; column += kGridBlock) {
    float block[kGridBlock] = {};
    for (size_t row = 0; row < rows.rows; ++row) {
      const float* const from = rows.row(row) + column;
#pragma omp simd
      for (size_t i = 0; i < kGridBlock; ++i) block[i] += from[i];
    }
    for (size_t i = 0; i < kGridBlock; ++i) sums[column + i] += block[i];
  }
}

NJ_VECTORIZED void AdvanceToOutput(const Grid& inputs, std::span<const float> weights, float bias,
                                   std::span<float> margins) {
  for (size_t row = 0; row < margins.size(); ++row) {
    const float* const values = inputs.row(row);
    float sums[kGridLanes] = {bias};
    size_t first = 0;
    for (; first + kGridLanes <= weights.size(); first += kGridLanes) {
#pragma omp simd
      for (size_t i = 0; i < kGridLanes; ++i) sums[i] += values[first + i] * weights[first + i];
    }
    float sum = 0;
    for (; first < weights.size(); ++first) sum += values[first] * weights[first];
    for (size_t i = 0; i < 4; ++i) sum += (sums[i] + sums[i + 4]) + (sums[i + 8] + sums[i + 12]);
    margins[row] += sum;
  }
}

// Replaces the inputs with their slopes. Inputs of at most `floor` are inactive.
NJ_VECTORIZED void RetreatFromOutput(std::span<const float> slopes, std::span<const float> weights,
                                     float floor, Grid& inputs, float* gradients) {
  for (size_t row = 0; row < slopes.size(); ++row) {
    float* const values = inputs.row(row);
    const float slope = slopes[row];
#pragma omp simd
    for (size_t i = 0; i < weights.size(); ++i) {
      const float passed = slope * weights[i];
      gradients[i] += slope * values[i];
      values[i] = values[i] > floor ? passed : 0;
    }
  }
}

// The same for one row and a further output. It leaves the inputs, and adds their slopes to `sums`.
NJ_VECTORIZED void RetreatFromFurther(float slope, std::span<const float> weights, float floor,
                                      const float* values, float* __restrict gradients,
                                      float* __restrict sums) {
#pragma omp simd
  for (size_t i = 0; i < weights.size(); ++i) {
    const float passed = slope * weights[i];
    gradients[i] += slope * values[i];
    sums[i] += values[i] > floor ? passed : 0;
  }
}

// Whether no unit is active for any row. A few rows may all be inactive by chance.
bool IsDeadLayer(GridView activations) {
  constexpr size_t kFewestRows = 16;
  for (size_t row = 0; row < activations.rows; ++row) {
    const std::span units(activations.row(row), activations.columns);
    if (std::ranges::any_of(units, [](float value) { return value > 0; })) return false;
  }
  return activations.rows >= kFewestRows;
}

// The slope that raises a unit of a dead layer, in proportion to the `slopes` of the outputs.
float RevivingSlope(std::span<const float> slopes) {
  constexpr float kShare = 0.03F;
  float sum = 0;
  for (const float slope : slopes) sum += std::abs(slope);
  return -kShare * sum / static_cast<float>(slopes.size());
}

constexpr size_t kPassesInPile = 2;

}  // namespace

DeepNetwork::DeepNetwork(const pb::JobSpec& job, Use use, const Multiplier& multiplier)
    : use_(use),
      multiplier_(multiplier),
      width_(EmbeddingWidth(job)),
      vector_inputs_(WidthOfVectors(job.input())),
      layers_end_(LayersEnd(job)),
      layers_(job.matrices_size()),
      folded_(multiplier.folded_words) {
  for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
    const size_t rows = job.matrices(matrix).rows();
    const size_t width = job.matrices(matrix).width();
    Layer& layer = layers_[matrix];
    layer = IsCrossUp(job, matrix) ? Layer{width - 1, rows, Turned::kYes}
                                   : Layer{rows - 1, width, Turned::kNo};
    const bool is_coarse = multiplier.coarse != nullptr && layer.stored == Turned::kNo;
    layer.backward_multiplier = is_coarse ? multiplier.coarse : &multiplier;
    layer.biases.resize(PadTo(kGridBlock, layer.outputs), 0.0F);
  }
}

void DeepNetwork::Arrange(std::span<const uint32_t> places, size_t folded) {
  places_.assign(places.begin(), places.end());
  layers_[kFirstLayerMatrix].inputs = (places.size() - folded) * width_ + vector_inputs_;
  layers_[kFirstLayerMatrix].folded = folded * width_;
}

size_t DeepNetwork::PlaceOfRow(int matrix, size_t row) const {
  const Layer& layer = layers_[matrix];
  if (layer.folded == 0) return row;
  if (row >= places_.size() * width_) return row - layer.folded;  // A vector's.
  const size_t place = places_[row / width_] * width_ + row % width_;
  return place + vector_inputs_ < layer.inputs ? place : place + vector_inputs_;
}

void DeepNetwork::Load(int matrix, std::span<const float> values) {
  for (int part = 0; part < kLoadParts; ++part) LoadPart(matrix, part, values);
}

void DeepNetwork::LoadPart(int matrix, int part, std::span<const float> values) {
  Layer& layer = layers_[matrix];
  const bool is_backward = part % 2 == 1;
  const bool is_folded = part / 2 == 1;
  if ((is_backward && use_ == Use::kScoring) || (is_folded && layer.folded == 0)) return;
  const bool turned = layer.stored == Turned::kYes;
  const size_t step = turned ? layer.inputs + 1 : layer.outputs;
  for (size_t unit = 0; part == 0 && unit < layer.outputs; ++unit) {
    layer.biases[unit] = turned ? values[unit * step + layer.inputs] : values.last(step)[unit];
  }
  if (matrix + 1 == layers_end_) {
    if (part != 0) return;
    last_.resize(layer.inputs * step);
    for (size_t i = 0; i < last_.size(); ++i) last_[i % step * layer.inputs + i / step] = values[i];
    return;
  }

  std::vector<const float*> rows(turned ? layer.outputs : layer.inputs + layer.folded);
  for (size_t row = 0; row < rows.size(); ++row)
    rows[PlaceOfRow(matrix, row)] = &values[row * step];
  const ListedRows weights{is_folded ? std::span(rows).last(layer.folded)
                                     : std::span(rows).first(rows.size() - layer.folded),
                           turned ? layer.inputs : layer.outputs};
  if (is_folded)
    return is_backward ? folded_.LoadBackward(weights, width_)
                       : folded_.LoadForward(weights, width_, values.last(step));
  if (!is_backward) return multiplier_.pack_right(weights, layer.stored, layer.forward);
  layer.backward_multiplier->pack_right(weights, static_cast<Turned>(!turned), layer.backward);
}

NetworkPass::NetworkPass(const DeepNetwork& network)
    : network_(network),
      matrices_(static_cast<int>(network.layers_.size())),
      first_(network.layers_end_ < matrices_ ? network.layers_end_ : int{kFirstLayerMatrix}),
      last_(network.layers_end_ - 1),
      stages_(matrices_) {
  for (int matrix = kFirstLayerMatrix; matrix < matrices_; ++matrix) {
    const DeepNetwork::Layer& layer = network.layers_[matrix];
    Stage& stage = stages_[matrix];
    const bool turned = layer.stored == Turned::kYes;
    const bool works_in_place = matrix > last_ + 1 && !turned;  // As later cross layers do.
    if (!works_in_place) stage.values = Grid(kMostRows, layer.inputs + layer.folded);
    if (turned) stage.gates = Grid(kMostRows, layer.outputs);
    stage.piled_values = EmptyPile(kPassesInPile * kMostRows, static_cast<Turned>(!turned));
    stage.piled_slopes = EmptyPile(kPassesInPile * kMostRows, layer.stored);
    stage.bias_gradients.resize(layer.biases.size());
  }
  const DeepNetwork::Layer& last = network.layers_[last_];
  stages_[last_].gradients.Reshape(last.outputs, last.inputs);
  if (last.outputs > 1) further_slopes_.Reshape(kMostRows, last.inputs);
}

std::span<const float> NetworkPass::LastWeights(size_t output) const {
  const size_t inputs = network_.layers_[last_].inputs;
  return std::span(network_.last_).subspan(output * inputs, inputs);
}

void NetworkPass::Advance(int matrix, size_t rows, const Grid& values, Grid& outputs) {
  const DeepNetwork::Layer& layer = network_.layers_[matrix];
  Stage& stage = stages_[matrix];
  const bool learns = network_.use_ == DeepNetwork::Use::kLearning;
  network_.multiplier_.pack_left(values.First(rows, layer.inputs), left_,
                                 learns ? &stage.piled_values : nullptr);
  const GridView start = layer.folded > 0 ? outputs.First(rows, layer.outputs)
                                          : GridView{.values = layer.biases.data()};
  const bool is_hidden = matrix < last_;
  if (is_hidden && network_.multiplier_.multiply_through != nullptr) {
    return network_.multiplier_.multiply_through(left_, layer.forward, start, Relu::kForward,
                                                 outputs);
  }
  network_.multiplier_.multiply(left_, layer.forward, start, outputs);
  if (is_hidden) Rectify(rows, outputs);
}

void NetworkPass::Forward(std::span<float> margins) {
  const size_t rows = margins.size();
  for (int down = last_ + 1; down < matrices_; down += 2) {
    Stage& up = stages_[down + 1];
    Grid& after = stages_[kFirstLayerMatrix].values;
    const Grid& before = down == first_ ? inputs() : after;
    Advance(down, rows, before, up.values);
    Advance(down + 1, rows, up.values, up.gates);
    AdvanceThroughGates(rows, inputs(), up.gates, before, after);
  }
  for (int matrix = kFirstLayerMatrix; matrix < last_; ++matrix) {
    Advance(matrix, rows, stages_[matrix].values, stages_[matrix + 1].values);
  }
  AdvanceToOutput(stages_[last_].values, LastWeights(0), network_.layers_[last_].biases[0],
                  margins);
}

void NetworkPass::FindFurther(int output, std::span<float> margins) const {
  std::ranges::fill(margins, 0.0F);
  AdvanceToOutput(stages_[last_].values, LastWeights(output),
                  network_.layers_[last_].biases[output], margins);
}

// Few rows teach an output that has a condition, so the further outputs go row by row.
void NetworkPass::RetreatFromOutputs(size_t rows, std::span<const float> slopes) {
  Stage& last = stages_[last_];
  const size_t inputs = network_.layers_[last_].inputs;
  const float floor = last_ == kFirstLayerMatrix ? -INFINITY : 0;
  std::bitset<kMostRows> teaches_further;
  for (size_t output = 1; output * rows < slopes.size(); ++output) {
    for (size_t row = 0; row < rows; ++row) {
      const float slope = slopes[output * rows + row];
      if (slope == 0) continue;
      if (!teaches_further[row]) std::fill_n(further_slopes_.row(row), inputs, 0.0F);
      teaches_further[row] = true;
      last.bias_gradients[output] += slope;
      RetreatFromFurther(slope, LastWeights(output), floor, last.values.row(row),
                         last.gradients.row(output), further_slopes_.row(row));
    }
  }
  slopes = slopes.first(rows);
  last.bias_gradients[0] += std::accumulate(slopes.begin(), slopes.end(), 0.0F);
  RetreatFromOutput(slopes, LastWeights(0), floor, last.values, last.gradients.row(0));
  if (teaches_further.none()) return;
  for (size_t row = 0; row < rows; ++row) {
    if (teaches_further[row]) AddFloats({further_slopes_.row(row), inputs}, last.values.row(row));
  }
}

void NetworkPass::Retreat(int matrix, size_t rows, const Grid& output_slopes, Grid& input_slopes,
                          bool adds) {
  const DeepNetwork::Layer& layer = network_.layers_[matrix];
  const GridView slopes = output_slopes.First(rows, layer.outputs);
  AddUpRows(slopes, stages_[matrix].bias_gradients.data());
  layer.backward_multiplier->pack_left(slopes, left_, &stages_[matrix].piled_slopes);
  const Multiplier& multiplier = *layer.backward_multiplier;
  if (matrix == kFirstLayerMatrix || matrix > last_) {  // No ReLU comes before these.
    const GridView start = adds ? input_slopes.First(rows, layer.inputs) : GridView();
    return multiplier.multiply(left_, layer.backward, start, input_slopes);
  }
  if (multiplier.multiply_through != nullptr) {
    return multiplier.multiply_through(left_, layer.backward, {}, Relu::kBackward, input_slopes);
  }
  spare_slopes_.Reshape(kMostRows, layer.inputs);
  multiplier.multiply(left_, layer.backward, {}, spare_slopes_);
  ReplaceActive(rows, spare_slopes_, input_slopes);
}

GridView NetworkPass::Backward(std::span<const float> slopes) {
  const size_t outputs = network_.layers_[last_].outputs;
  const size_t rows = slopes.size() / outputs;
  Stage& last = stages_[last_];
  if (!has_gradients_ && piled_passes_ == 0) {
    for (Stage& stage : stages_) std::ranges::fill(stage.bias_gradients, 0.0F);
    std::fill(last.gradients.row(0), last.gradients.row(outputs), 0.0F);
  }
  for (int matrix = last_; matrix >= int{kFirstLayerMatrix}; --matrix) {
    const bool is_first = matrix == kFirstLayerMatrix;
    Grid& values = stages_[matrix].values;
    const size_t units = network_.layers_[matrix].inputs;
    const bool is_dead = !is_first && IsDeadLayer(values.First(rows, units));
    if (matrix == last_) {
      RetreatFromOutputs(rows, slopes);
    } else if (!is_first) {
      Retreat(matrix, rows, stages_[matrix + 1].values, values, false);
    }
    if (!is_dead) continue;
    // Embeddings start as zeros, so all rows look alike, and a narrow layer can be inactive for
    // all of them. No gradient would ever pass it again, so its units are raised until one is
    // active.
    const float reviving = RevivingSlope(slopes);
    for (size_t row = 0; row < rows; ++row) std::fill_n(values.row(row), units, reviving);
  }
  const size_t columns = network_.layers_[kFirstLayerMatrix].inputs;
  Grid& by_input = stages_[kFirstLayerMatrix].values;
  if (last_ != kFirstLayerMatrix) Retreat(kFirstLayerMatrix, rows, first_slopes(), by_input, false);

  // The inputs also multiply every gate. Those slopes gather apart, and join the others at the end.
  const float* through_gates = nullptr;
  for (int down = matrices_ - 2; down > last_; down -= 2) {
    Stage& up = stages_[down + 1];
    const bool joins = down == first_;
    spare_slopes_.Reshape(kMostRows, columns);
    float* const to = (joins ? by_input : spare_slopes_).row(0);
    RetreatThroughGates(rows, inputs(), by_input.row(0), up.gates.row(0),
                        std::exchange(through_gates, to), joins, to);
    Retreat(down + 1, rows, up.gates, up.values, false);
    Retreat(down, rows, up.values, by_input, true);
  }
  if (++piled_passes_ == kPassesInPile) FinishGradients();
  return by_input.First(rows, columns);
}

void NetworkPass::FinishGradients() {
  if (std::exchange(piled_passes_, 0) == 0) return;
  for (int matrix = kFirstLayerMatrix; matrix < matrices_; ++matrix) {
    if (matrix == last_) continue;
    Stage& stage = stages_[matrix];
    const bool turned = network_.layers_[matrix].stored == Turned::kYes;
    Factor& left = turned ? stage.piled_slopes : stage.piled_values;
    Factor& right = turned ? stage.piled_values : stage.piled_slopes;
    Grid& sums = stage.gradients;
    sums.Reshape(left.places, right.places);
    const GridView start = has_gradients_ ? sums.First(left.places, right.places) : GridView();
    network_.multiplier_.multiply(left, right, start, sums);
    left.depth = right.depth = 0;
  }
  has_gradients_ = true;
}

void NetworkPass::AddGradients(int matrix, size_t row, const FoldedColumns& folded,
                               float* sums) const {
  if (!has_gradients_) return;
  const DeepNetwork::Layer& layer = network_.layers_[matrix];
  const Stage& stage = stages_[matrix];
  if (layer.stored == Turned::kYes) {
    AddFloats({stage.gradients.row(row), layer.inputs}, sums);
    sums[layer.inputs] += stage.bias_gradients[row];
  } else if (row == layer.inputs + layer.folded) {
    AddFloats({stage.bias_gradients.data(), layer.outputs}, sums);
  } else if (matrix == last_) {
    for (size_t unit = 0; unit < layer.outputs; ++unit)
      sums[unit] += stage.gradients.row(unit)[row];
  } else if (const size_t place = network_.PlaceOfRow(matrix, row); place < layer.inputs) {
    AddFloats({stage.gradients.row(place), layer.outputs}, sums);
  } else {
    folded.AddGradients(place - layer.inputs, sums);
  }
}

void FinishOutputs(const pb::InputSpec& input, const NetworkPass& pass, size_t rows, float* margins,
                   size_t step) {
  for (int output = 0; output < input.outputs_size(); ++output) {
    const std::span own(margins + output * step, rows);
    if (output > 0) pass.FindFurther(output, own);
    for (const float gain = GainOf(input.outputs(output)); float& margin : own) margin *= gain;
  }
}

NJ_VECTORIZED void AddFloats(std::span<const float> values, float* __restrict sums) {
  for (size_t i = 0; i < values.size(); ++i) sums[i] += values[i];
}

}  // namespace nightjar
