// Held-out scores, from sums that merge across splits and machines.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "job/eval_sums.h"
#include "nightjar/rows.h"

namespace nightjar {

// What a model gives for a row. It decides the metrics: log loss, AUC and calibration, or RMSE.
enum class ScoreType { kLogOdds, kRating };

// `scores` has one for each row.
void AddScores(ScoreType type, const Rows& rows, std::span<const float> scores, pb::EvalSums& sums);
// The same for each output of `input`, whose scores follow each other: see OfOutput.
void AddOutputScores(const pb::InputSpec& input, ScoreType type, const Rows& rows,
                     std::span<const float> scores, pb::EvalSums& sums);
// One row's log loss, or squared error.
double LossOf(ScoreType type, double score, double label);
// The log loss of the best constant prediction, for rows with this click rate.
double Entropy(double rate);
// What users are shown for a score: a probability, or the rating itself.
float PredictionOf(ScoreType type, float score);

// The scores of an amount, on its own scale. The two deviances count an amount beyond the output's
// range as that range's end, or one absurd amount would hide all others.
struct AmountMetrics {
  double deviance = 0;
  double constant_deviance = 0;  // That of the best prediction that is the same for every row.
  double mean = 0;
  std::optional<double> calibration;  // The predicted total over the real one, if that is positive.
  uint64_t rows_beyond_range = 0;
  std::optional<double> calibration_within_range;  // Were those amounts at the range's end.
};

// A metric is absent if it does not suit the model or the data, such as AUC with only one label.
struct Metrics {
  uint64_t rows = 0;
  uint64_t rows_skipped = 0;
  std::optional<double> logloss;
  std::optional<double> auc;
  std::optional<double> calibration;  // Predicted clicks over real ones.
  std::optional<double> rmse;
  double weight = 0;            // Of the scored rows.
  uint64_t clicks_skipped = 0;  // Among `rows_skipped`, each times its weight.
  std::optional<double> label_mean;
  std::optional<double> mean_prediction;  // Of clicks.
  std::optional<double> constant_loss;    // The loss() of predicting `label_mean` for every row.
  std::string label;                      // Only if the job lists its outputs.
  // Users see these in place of the metrics above, which are those of the amount's rate.
  std::optional<AmountMetrics> amounts;
  std::vector<Metrics> further;  // Of the outputs after the first, on the rows that teach each.

  const Metrics& OfOutput(size_t output) const {
    return output == 0 ? *this : further.at(output - 1);
  }
  std::optional<double> loss() const { return logloss ? logloss : rmse; }
};

Metrics Summarize(const pb::EvalSums& sums);

// Such as "log loss 0.47012, AUC 0.7381, calibration 1.002 on 2000 rows". Each further output adds
// a line.
std::string Describe(const Metrics& metrics);
// The `eval` object of report.json.
std::string ToJson(const Metrics& metrics);

}  // namespace nightjar
