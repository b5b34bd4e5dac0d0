// A value that training never saw scores as its column's average.
//
// A column's weights and the bias are only determined up to a constant. Where the input is grouped
// by the column, its weights take a part of the bias, which a weight of 0 would lack. Workers sum
// the level sample by column, and the master finds the averages. See journal/unseen-values.md.
#pragma once

#include <optional>

#include "job/job.pb.h"

namespace nightjar {

// EvalSums.columns has these for one column after another. Each row counts by its weight.
enum ColumnSum : size_t {
  kAllRows,
  kEmptyRows,
  kNewRows,             // Their value has no weight, or does not recur.
  kZeroRows,            // Their value has no weight, and recurs.
  kWeightsByInfluence,  // The column's weights, each times its row's influence: see kInfluence.
  kClicks,              // Predicted.
  kBareClicks,          // Predicted without the column's weights.
  kBareVariance,        // Of the same.
  kEmptyWeights,        // The empty value's weight, once for each of its rows.
  kEmptyLabels,
  kEmptyClicks,  // Predicted, with that weight.
  kColumnSums,
};

// These follow the last column's.
enum BiasSum : size_t {
  kBiasReadings,  // Every scorer reads the same bias.
  kBiasTotal,
  // Of the predicted clicks, by a shift of all margins. A row with chance p adds p(1 - p) to the
  // first, and p(1 - p)(1 - 2p) to the second. Their ratio turns the covariance of two columns'
  // weights into the shift of the margin that predicts as many clicks.
  kFirstDerivative,
  kSecondDerivative,
  // A row's influence is its weight in those covariances: about its p(1 - p), since a row whose
  // chance hardly responds to its margin hardly changes the predicted clicks.
  kInfluence,
  kBiasSums,
};

// Under L1 a value that training saw may have no weight. A column lists up to so many of those.
constexpr int kMostListedZeros = 128;

// Up to this many columns, there follows a sum for each pair, in the order (0, 1), (0, 2), (1, 2):
// that of both weights times the influence. Wider models have EvalSums.covariances instead.
constexpr int kMostPairedColumns = 128;

constexpr size_t PairsOf(size_t columns) {
  return columns > kMostPairedColumns ? 0 : columns * (columns - 1) / 2;
}

// How many sums those are in all.
constexpr size_t SumsOfAverages(size_t columns) {
  return columns * kColumnSums + kBiasSums + PairsOf(columns);
}

// The key of EvalSums.covariances.
constexpr uint64_t KeyOfPair(uint64_t first, uint64_t second) { return first << 32 | second; }

// How a warm start's night stands to the model that it started from.
struct WarmNight {
  double rows = 0;
  std::optional<double> bias_change;  // Without it, the averages are the night's own.
};

// The greatest of any column's weights. Under L1, a value that training saw may have a weight of 0.
float L1Of(const pb::JobSpec& job);

// The job's own averages are those of the model that it started from.
pb::ColumnAverages AverageColumns(const pb::JobSpec& job, const pb::EvalSums& sample,
                                  WarmNight night = {});

// For a night that is too small to move the averages. The empty values that have been trained
// far enough now score by their own weights, and L1's new zeros are listed.
pb::ColumnAverages WithLearntEmpties(const pb::JobSpec& job, const pb::EvalSums& sample,
                                     double rows);

}  // namespace nightjar
