#include "learn/models/output_slopes.h"

#include <cmath>

#include "job/label_totals.h"
#include "registry/model_io/metrics.h"

namespace nightjar {
namespace {

// One output of a few rows.
struct OutputRows {
  const float* margins;
  const float* rates;
  const float* weights;
};

// Every slope is a positive multiple of the prediction's error, so the best prediction is the mean.
// The multiple makes it the slope of a log likelihood, as a click's is. Outputs then share the
// embeddings by how much they tell, whatever the unit of an amount.
void FindSlopesOfOutput(const pb::Output& output, const OutputRows& rows, std::span<float> slopes,
                        std::span<double> sums) {
  // Slopes deviate by at most 1. The level makes up for what this takes from a heavy tail.
  constexpr double kLargestSlope = 20;
  constexpr double kLeastRate = 1e-12;
  const double factor = TrialsOfRow(output) * GainOf(output);
  const double mean_rate = RateOf(output, output.scale().mean());
  for (size_t row = 0; row < slopes.size(); ++row) {
    slopes[row] = 0;
    const double rate = rows.rates[row];
    if (std::isnan(rate)) continue;
    const double weight = rows.weights[row];
    const double predicted = 1 / (1 + std::exp(-rows.margins[row]));
    double slope = factor * (predicted - rate);
    // Under gamma, large amounts are expected to be further off.
    if (output.loss() == pb::Output::GAMMA) slope *= mean_rate / std::max(predicted, kLeastRate);
    slopes[row] = static_cast<float>(weight * std::clamp(slope, -kLargestSlope, kLargestSlope));
    sums[kTaughtRows] += 1;
    sums[kTaughtWeight] += weight;
    sums[kRateSum] += weight * rate;
    sums[kSquaredRateSum] += weight * rate * rate;
    sums[kOutputLoss] +=
        weight * (IsAmount(output)
                      ? Deviance(output, AmountAt(output, rate), AmountAt(output, predicted))
                      : LossOf(ScoreType::kLogOdds, rows.margins[row], rate));
  }
}

}  // namespace

void FindOutputSlopes(const pb::InputSpec& input, const Targets& targets,
                      std::span<const float> margins, size_t first, std::span<float> slopes,
                      std::vector<double>& sums) {
  const size_t rows = slopes.size() / OutputCount(input);
  sums.resize(size_t{kOutputSums} * input.outputs_size());
  for (int output = 0; output < input.outputs_size(); ++output) {
    const std::vector<float>& rates =
        output == 0 ? targets.labels : targets.further_labels[output - 1];
    FindSlopesOfOutput(
        input.outputs(output),
        {&OfOutput(margins, targets.size(), output)[first], &rates[first], &targets.weights[first]},
        OfOutput(slopes, rows, output), OfOutput(std::span(sums), kOutputSums, output));
  }
}

}  // namespace nightjar
