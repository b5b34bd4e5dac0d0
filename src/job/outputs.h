// What a model predicts. Most jobs have one output, a click, and do not list it.
//
// Every output is a *rate* from 0 to 1, and the model's margin is its log odds. An amount's rate is
// its place between the two ends of its scale. So the level table and the gate treat each output as
// a click model, and only the loss and what users see know of amounts. See
// journal/several-outputs.md.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Each has a level table in the job's record, whose size the store limits.
constexpr int kMostOutputs = 6;

inline int OutputCount(const pb::InputSpec& input) { return std::max(input.outputs_size(), 1); }
inline const pb::Output& OutputOf(const pb::InputSpec& input, int output) {
  return input.outputs().empty() ? pb::Output::default_instance() : input.outputs(output);
}
inline bool IsAmount(const pb::Output& output) { return output.loss() != pb::Output::LOGISTIC; }
inline bool TakesNegatives(pb::Output::Loss loss) { return loss == pb::Output::SQUARED; }

// Nothing if no listed output has that label.
std::optional<int> PlaceOfOutput(const pb::InputSpec& input, const std::string& label);
// One for each output.
std::vector<std::string> LabelsOfOutputs(const pb::InputSpec& input);
// As `serve` and ONNX call them: "prediction", and then the further labels.
std::vector<std::string> NamesOfOutputs(const pb::InputSpec& input);

// As --label spells them.
std::string NameOfLoss(pb::Output::Loss loss);
std::string AsLabelOption(const pb::Output& output);
// Whether they agree in their labels, conditions and losses. Their scales may differ.
bool HaveSameOutputs(const pb::InputSpec& a, const pb::InputSpec& b);
// Whether an input, which may come from a damaged file, has a scale for each amount.
bool HasSoundOutputs(const pb::InputSpec& input);

// These two leave a logistic output's label as it is. An amount without a scale has the rate 0.
double RateOf(const pb::Output& output, double amount);
double AmountAt(const pb::Output& output, double rate);
double PredictionAt(const pb::Output& output, double margin);
// The margin that predicts the mean of the series' first night.
double MeanMargin(const pb::Output& output);

// One row tells as much about an amount's mean as this many trials do about a click rate.
double TrialsOfRow(const pb::Output& output);
// The network's unit is multiplied by this, so that amounts which vary little around their mean
// still need outputs of about 1.
float GainOf(const pb::Output& output);
// Of an amount, under the output's loss. It is 0 where the prediction is right.
double Deviance(const pb::Output& output, double amount, double predicted);

// The scores of several outputs are stored as [output][row].
template <typename Score>
std::span<Score> OfOutput(std::span<Score> scores, size_t rows, int output) {
  return scores.subspan(output * rows, rows);
}
inline std::span<const float> RatesOf(const Rows& rows, int output) {
  return output == 0 ? rows.labels : rows.further_labels[output - 1];
}
inline float ExcessOf(const Rows& rows, size_t output, size_t row) {
  const bool is_known = output < rows.excesses.size() && !rows.excesses[output].empty();
  return is_known ? rows.excesses[output][row] : 0;
}

inline const pb::ColumnAverages& AveragesOf(const pb::ColumnAverages& all, int output) {
  if (output == 0) return all;
  return output <= all.further_size() ? all.further(output - 1)
                                      : pb::ColumnAverages::default_instance();
}
// Keeps those of the other outputs. The outputs must first be set in their order.
void SetAveragesOf(int output, pb::ColumnAverages own, pb::ColumnAverages& all);

// The job as a click model with only that output, for the code that knows of no others.
pb::JobSpec ViewOfOutput(const pb::JobSpec& job, int output);

}  // namespace nightjar
