#include "registry/model_io/metrics.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/status.h"

namespace nightjar {
namespace {

// Sums that the first release saved, or that a custom worker makes, end before kLabels.
enum Total {
  kRows,
  kSkipped,
  kWeight,
  kLoss,
  kPredicted,
  kLabels,
  kSquares,
  kSkippedClicks,
  kTotals
};

void GrowTo(google::protobuf::RepeatedField<double>& field, int size) {
  if (field.size() < size) field.Resize(size, 0);
}

void SummarizeClicks(const pb::EvalSums& sums, Metrics& metrics) {
  double negatives = 0;
  double positives = 0;
  double ordered_pairs = 0;
  for (int i = 0; i + 1 < sums.histogram_size(); i += 2) {
    ordered_pairs += sums.histogram(i + 1) * (negatives + sums.histogram(i) / 2);
    negatives += sums.histogram(i);
    positives += sums.histogram(i + 1);
  }
  metrics.logloss = sums.totals(kLoss) / sums.totals(kWeight);
  metrics.mean_prediction = sums.totals(kPredicted) / sums.totals(kWeight);
  if (positives + negatives > 0) {  // For sums that end before kLabels.
    metrics.label_mean = positives / (positives + negatives);
    metrics.constant_loss = Entropy(*metrics.label_mean);
    metrics.weight = sums.totals(kWeight);
  }
  if (positives > 0) metrics.calibration = sums.totals(kPredicted) / positives;
  if (positives > 0 && negatives > 0) metrics.auc = ordered_pairs / (positives * negatives);
}

}  // namespace

void AddScores(ScoreType type, const Rows& rows, std::span<const float> scores,
               pb::EvalSums& sums) {
  NJ_CHECK(scores.size() == rows.size());
  const bool clicks = type == ScoreType::kLogOdds;
  auto& totals = *sums.mutable_totals();
  auto& histogram = *sums.mutable_histogram();
  GrowTo(totals, kTotals);
  if (clicks) GrowTo(histogram, 2 * kMarginBins);
  totals[kRows] += static_cast<double>(rows.size());
  totals[kSkipped] += rows.skipped;
  totals[kSkippedClicks] += rows.skipped_clicks;
  for (size_t i = 0; i < rows.size(); ++i) {
    const double weight = rows.weights.empty() ? 1 : rows.weights[i];
    const double score = scores[i];
    const double label = rows.labels[i];
    totals[kWeight] += weight;
    totals[kLoss] += weight * LossOf(type, score, label);
    totals[kLabels] += weight * label;
    totals[kSquares] += weight * label * label;
    if (!clicks) continue;
    totals[kPredicted] += weight / (1 + std::exp(-score));
    histogram[2 * BinOfMargin(scores[i])] += weight * (1 - label);
    histogram[2 * BinOfMargin(scores[i]) + 1] += weight * label;
  }
}

double LossOf(ScoreType type, double score, double label) {
  if (type == ScoreType::kRating) return (score - label) * (score - label);
  return std::log1p(std::exp(-std::abs(score))) + std::max(score, 0.0) - label * score;
}

double Entropy(double rate) {
  return rate > 0 && rate < 1 ? -rate * std::log(rate) - (1 - rate) * std::log1p(-rate) : 0;
}

float PredictionOf(ScoreType type, float score) {
  return type == ScoreType::kLogOdds ? 1 / (1 + std::exp(-score)) : score;
}

Metrics Summarize(const pb::EvalSums& sums) {
  Metrics metrics;
  if (sums.totals_size() < kLabels) return metrics;
  metrics.rows = static_cast<uint64_t>(sums.totals(kRows));
  metrics.rows_skipped = static_cast<uint64_t>(sums.totals(kSkipped));
  if (sums.totals(kWeight) <= 0) return metrics;
  if (sums.histogram().empty()) {
    metrics.rmse = std::sqrt(sums.totals(kLoss) / sums.totals(kWeight));
  } else {
    SummarizeClicks(sums, metrics);
  }
  if (sums.totals_size() < kTotals) return metrics;
  const double mean = sums.totals(kLabels) / sums.totals(kWeight);
  const double variance = sums.totals(kSquares) / sums.totals(kWeight) - mean * mean;
  metrics.clicks_skipped = static_cast<uint64_t>(sums.totals(kSkippedClicks));
  metrics.weight = sums.totals(kWeight);
  metrics.label_mean = mean;
  metrics.constant_loss = metrics.rmse ? std::sqrt(std::max(variance, 0.0)) : Entropy(mean);
  return metrics;
}

std::string Describe(const Metrics& metrics) {
  std::string text = metrics.loss() ? "" : "no score";
  if (metrics.rmse) absl::StrAppendFormat(&text, "RMSE %.5f", *metrics.rmse);
  if (metrics.logloss) absl::StrAppendFormat(&text, "log loss %.5f", *metrics.logloss);
  if (metrics.auc) absl::StrAppendFormat(&text, ", AUC %.4f", *metrics.auc);
  if (metrics.calibration) absl::StrAppendFormat(&text, ", calibration %.3f", *metrics.calibration);
  absl::StrAppendFormat(&text, " on %d rows", metrics.rows);
  if (metrics.rows_skipped > 0) {
    absl::StrAppendFormat(&text, " (%d damaged rows skipped)", metrics.rows_skipped);
  }
  return text;
}

std::string ToJson(const Metrics& metrics) {
  nlohmann::ordered_json json;
  if (metrics.logloss) json["logloss"] = *metrics.logloss;
  if (metrics.logloss && metrics.constant_loss.value_or(0) > 0) {
    json["normalized_entropy"] = *metrics.logloss / metrics.constant_loss.value_or(1);
  }
  if (metrics.auc) json["auc"] = *metrics.auc;
  if (metrics.calibration) json["calibration"] = *metrics.calibration;
  if (metrics.rmse) json["rmse"] = *metrics.rmse;
  json["rows"] = metrics.rows;
  json["rows_skipped"] = metrics.rows_skipped;
  return json.dump();
}

}  // namespace nightjar
