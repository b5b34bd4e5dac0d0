#include "learn/train/output_pairs.h"

#include <cmath>

#include "learn/calibration/log_odds.h"

namespace nightjar {
namespace {

// Most of the log loss of an amount's rate is the rate's own entropy, which no model can lower. The
// gate judges a loss by its share, so only the rest counts.
void LeaveOutEntropy(std::span<const PairedRow> rows, pb::Comparison& comparison) {
  double weight = 0;
  double entropy = 0;
  for (const PairedRow& row : rows) {
    weight += row.weight;
    entropy += row.weight * Entropy(row.label);
  }
  if (weight <= 0) return;
  for (pb::PairedLosses* losses : {comparison.mutable_plain(), comparison.mutable_shifted()}) {
    losses->set_loss(losses->loss() - entropy / weight);
    losses->set_previous_loss(losses->previous_loss() - entropy / weight);
  }
}

}  // namespace

OutputPairs::OutputPairs(const pb::InputSpec& input, const pb::InputSpec& previous)
    : input_(input), previous_(previous), previous_places_{0}, pairs_(OutputCount(input)) {
  for (int output = 1; output < input.outputs_size(); ++output) {
    const std::optional<int> place = PlaceOfOutput(previous, input.outputs(output).label());
    const bool is_same =
        place && AsLabelOption(previous.outputs(*place)) == AsLabelOption(input.outputs(output));
    previous_places_.push_back(is_same ? place : std::nullopt);
  }
  for (int output = 0; const std::optional<int> place : previous_places_) {
    pb::AmountScale& scale =
        *in_wider_range_.emplace_back(OutputOf(input, output++)).mutable_scale();
    if (!place) continue;
    const pb::AmountScale& other = OutputOf(previous, *place).scale();
    scale.set_lowest(std::min(scale.lowest(), other.lowest()));
    scale.set_highest(std::max(scale.highest(), other.highest()));
  }
}

void OutputPairs::Add(ScoredRow own, ScoredRow previous) {
  const float weight = own.rows.weights.empty() ? 1 : own.rows.weights[own.row];
  for (int output = 0; output < OutputCount(input_); ++output) {
    const std::optional<int> place = previous_places_[output];
    float rate = RatesOf(own.rows, output)[own.row];
    if (!place || std::isnan(rate)) continue;
    float score = OfOutput(own.scores, own.rows.size(), output)[own.row];
    float old_score = OfOutput(previous.scores, previous.rows.size(), *place)[previous.row];
    if (const pb::Output& listed = OutputOf(input_, output); IsAmount(listed)) {
      const pb::Output& old = OutputOf(previous_, *place);
      const pb::Output& wide = in_wider_range_[output];
      const double excess = ExcessOf(own.rows, output, own.row);
      rate = static_cast<float>(RateOf(wide, AmountAt(listed, rate) + excess));
      score = static_cast<float>(LogOdds(RateOf(wide, PredictionAt(listed, score))));
      old_score = static_cast<float>(LogOdds(RateOf(wide, PredictionAt(old, old_score))));
    }
    pairs_[output].push_back({weight, rate, score, old_score});
  }
}

pb::Comparison OutputPairs::Compare(ScoreType type) const {
  pb::Comparison all;
  for (int output = 0; output < OutputCount(input_); ++output) {
    pb::Comparison own = CompareLosses(type, pairs_[output]);
    if (IsAmount(OutputOf(input_, output))) LeaveOutEntropy(pairs_[output], own);
    (output == 0 ? all : *all.add_further()) = std::move(own);
  }
  return all;
}

}  // namespace nightjar
