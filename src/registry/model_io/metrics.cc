#include "registry/model_io/metrics.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/status.h"
#include "job/outputs.h"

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
  kTotals,
  // Only the sums of an amount have these. The second is that of predicting its scale's mean.
  kDeviance = kTotals,
  kUsualDeviance,
  kRowsBeyondRange,
  kExcess,
  kAmountTotals
};

void GrowTo(google::protobuf::RepeatedField<double>& field, int size) {
  if (field.size() < size) field.Resize(size, 0);
}

void SummarizeClicks(const pb::EvalSums& sums, Metrics& metrics) {
  double negatives = 0;
  double positives = 0;
  double ordered_pairs = 0;
  // The histogram of a small slice is nearly empty, and `eval --by` may have a million of those.
  static constexpr std::array<double, 128> kEmptyRun{};
  constexpr int kRun = kEmptyRun.size();
  for (int i = 0; i + 1 < sums.histogram_size(); i += 2) {
    if (i % kRun == 0 && i + kRun <= sums.histogram_size() &&
        AsBytes<double>({&sums.histogram()[i], kRun}) == AsBytes<double>(kEmptyRun)) {
      i += kRun - 2;
      continue;
    }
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

void AddDeviances(const Rows& rows, std::span<const float> margins, pb::EvalSums& sums) {
  const pb::Output& output = sums.output();
  auto& totals = *sums.mutable_totals();
  GrowTo(totals, kAmountTotals);
  for (size_t i = 0; i < rows.size(); ++i) {
    const double weight = rows.weights.empty() ? 1 : rows.weights[i];
    const double amount = AmountAt(output, rows.labels[i]);
    totals[kDeviance] += weight * Deviance(output, amount, PredictionAt(output, margins[i]));
    totals[kUsualDeviance] += weight * Deviance(output, amount, output.scale().mean());
    const float excess = ExcessOf(rows, 0, i);
    totals[kRowsBeyondRange] += excess != 0 ? 1 : 0;
    totals[kExcess] += weight * excess;
  }
}

// The rows' deviance from any constant is that from their mean, plus the mean's from the constant.
AmountMetrics SummarizeAmounts(const pb::EvalSums& sums) {
  const auto mean_of = [&](Total total) { return sums.totals(total) / sums.totals(kWeight); };
  const pb::Output& output = sums.output();
  const auto calibration = [&](double mean) {
    return mean > 0 ? std::optional(AmountAt(output, mean_of(kPredicted)) / mean) : std::nullopt;
  };
  const double cut_mean = AmountAt(output, mean_of(kLabels));
  const double mean = cut_mean + mean_of(kExcess);
  return {.deviance = mean_of(kDeviance),
          .constant_deviance =
              mean_of(kUsualDeviance) - Deviance(output, cut_mean, output.scale().mean()),
          .mean = mean,
          .calibration = calibration(mean),
          .rows_beyond_range = static_cast<uint64_t>(sums.totals(kRowsBeyondRange)),
          .calibration_within_range = calibration(cut_mean)};
}

std::string DescribeCut(const AmountMetrics& amounts) {
  if (amounts.rows_beyond_range == 0) return "";
  std::string text =
      absl::StrFormat("; %d beyond the model's range, which the deviance counts at its end",
                      amounts.rows_beyond_range);
  if (const std::optional<double> within = amounts.calibration_within_range) {
    absl::StrAppendFormat(&text, " (the calibration would then be %.3f)", *within);
  }
  return text;
}

std::string DescribeScores(const Metrics& metrics) {
  std::string text = metrics.loss() || metrics.amounts ? "" : "no score";
  if (metrics.amounts) {
    absl::StrAppendFormat(&text, "deviance %.5g", metrics.amounts->deviance);
  } else {
    if (metrics.rmse) absl::StrAppendFormat(&text, "RMSE %.5f", *metrics.rmse);
    if (metrics.logloss) absl::StrAppendFormat(&text, "log loss %.5f", *metrics.logloss);
    if (metrics.auc) absl::StrAppendFormat(&text, ", AUC %.4f", *metrics.auc);
  }
  const auto calibration = metrics.amounts ? metrics.amounts->calibration : metrics.calibration;
  if (calibration) absl::StrAppendFormat(&text, ", calibration %.3f", *calibration);
  return absl::StrFormat("%s on %d rows%s", text, metrics.rows,
                         metrics.amounts ? DescribeCut(*metrics.amounts) : "");
}

void AddScoresToJson(const Metrics& metrics, nlohmann::ordered_json& json) {
  if (const std::optional<AmountMetrics>& amounts = metrics.amounts) {
    json["deviance"] = amounts->deviance;
    if (amounts->constant_deviance > 0)
      json["normalized_deviance"] = amounts->deviance / amounts->constant_deviance;
    if (amounts->calibration) json["calibration"] = *amounts->calibration;
    json["mean"] = amounts->mean;
    json["rows_beyond_range"] = amounts->rows_beyond_range;
    if (amounts->calibration_within_range)
      json["calibration_within_range"] = *amounts->calibration_within_range;
  } else {
    if (metrics.logloss) json["logloss"] = *metrics.logloss;
    if (metrics.logloss && metrics.constant_loss.value_or(0) > 0) {
      json["normalized_entropy"] = *metrics.logloss / metrics.constant_loss.value_or(1);
    }
    if (metrics.auc) json["auc"] = *metrics.auc;
    if (metrics.calibration) json["calibration"] = *metrics.calibration;
    if (metrics.rmse) json["rmse"] = *metrics.rmse;
  }
  json["rows"] = metrics.rows;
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

void AddOutputScores(const pb::InputSpec& input, ScoreType type, const Rows& rows,
                     std::span<const float> scores, pb::EvalSums& sums) {
  AddScores(type, rows, OfOutput(scores, rows.size(), 0), sums);
  if (input.outputs().empty()) return;
  *sums.mutable_output() = input.outputs(0);
  if (IsAmount(sums.output())) AddDeviances(rows, scores, sums);
  for (int output = 1; output < input.outputs_size(); ++output) {
    Rows taught;
    std::vector<float>& excesses = taught.excesses.emplace_back();
    std::vector<float> margins;
    for (size_t row = 0; row < rows.size(); ++row) {
      const float rate = RatesOf(rows, output)[row];
      if (std::isnan(rate)) continue;
      taught.labels.push_back(rate);
      excesses.push_back(ExcessOf(rows, output, row));
      if (!rows.weights.empty()) taught.weights.push_back(rows.weights[row]);
      margins.push_back(OfOutput(scores, rows.size(), output)[row]);
    }
    pb::EvalSums& own =
        output > sums.further_size() ? *sums.add_further() : *sums.mutable_further(output - 1);
    *own.mutable_output() = input.outputs(output);
    AddScores(type, taught, margins, own);
    if (IsAmount(own.output())) AddDeviances(taught, margins, own);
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
  Metrics metrics{.label = sums.output().label()};
  for (const pb::EvalSums& further : sums.further()) metrics.further.push_back(Summarize(further));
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
  if (sums.totals_size() >= kAmountTotals && IsAmount(sums.output()))
    metrics.amounts = SummarizeAmounts(sums);
  return metrics;
}

std::string Describe(const Metrics& metrics) {
  std::string text = DescribeScores(metrics);
  if (metrics.rows_skipped > 0) {
    absl::StrAppendFormat(&text, " (%d damaged rows skipped)", metrics.rows_skipped);
  }
  for (const Metrics& own : metrics.further)
    absl::StrAppendFormat(&text, "\n  %s: %s", own.label, DescribeScores(own));
  return text;
}

std::string ToJson(const Metrics& metrics) {
  nlohmann::ordered_json json;
  AddScoresToJson(metrics, json);
  json["rows_skipped"] = metrics.rows_skipped;
  for (size_t output = 0; !metrics.label.empty() && output <= metrics.further.size(); ++output) {
    const Metrics& own = metrics.OfOutput(output);
    AddScoresToJson(own,
                    json["outputs"].emplace_back(nlohmann::ordered_json{{"label", own.label}}));
  }
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace nightjar
