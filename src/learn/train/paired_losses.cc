#include "learn/train/paired_losses.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace nightjar {
namespace {

// How far the odds of a click may move from one ordinary day to the next.
constexpr double kOrdinaryOddsFactor = 1.5;

// The ordinary shift of a model's log odds that suits the rows best, by Newton's method.
double BestShift(std::span<const PairedRow> rows, float PairedRow::*score) {
  const double limit = std::log(kOrdinaryOddsFactor);
  double shift = 0;
  for (int round = 0; round < 2; ++round) {
    double gradient = 0;
    double curvature = 1e-9;
    for (const PairedRow& row : rows) {
      const double chance = 1 / (1 + std::exp(-(row.*score + shift)));
      gradient += row.weight * (chance - row.label);
      curvature += row.weight * chance * (1 - chance);
    }
    shift = std::clamp(shift - gradient / curvature, -limit, limit);
  }
  return shift;
}

pb::PairedLosses LossesAt(ScoreType type, std::span<const PairedRow> rows, double shift,
                          double previous_shift) {
  return PairLosses(rows.size(), [&](size_t i) {
    const PairedRow& row = rows[i];
    return RowLosses{row.weight, LossOf(type, row.score + shift, row.label),
                     LossOf(type, row.previous_score + previous_shift, row.label)};
  });
}

double MeanOf(std::span<const PairedRow> rows, auto value) {
  double weight = 0;
  double sum = 0;
  for (const PairedRow& row : rows) {
    weight += row.weight;
    sum += row.weight * value(row);
  }
  return weight > 0 ? sum / weight : 0;
}

// 0 if all labels are alike.
double PreviousRelativeLoss(ScoreType type, std::span<const PairedRow> rows,
                            const pb::Comparison& losses) {
  const double mean = MeanOf(rows, [](const PairedRow& row) { return row.label; });
  double constant = 0;
  double loss = 0;
  if (type == ScoreType::kLogOdds) {
    constant = Entropy(mean);
    loss = losses.shifted().previous_loss();
  } else {
    constant = MeanOf(rows, [&](const PairedRow& row) { return std::pow(row.label - mean, 2); });
    const double level = MeanOf(rows, [](const PairedRow& row) { return row.previous_score; });
    loss = losses.plain().previous_loss() - std::pow(level - mean, 2);
  }
  return constant > 0 ? loss / constant : 0;
}

}  // namespace

// Neighbours in a log are alike, such as one user's rows, so the standard error treats a run of
// rows as one observation.
pb::PairedLosses PairLosses(size_t count, absl::FunctionRef<RowLosses(size_t row)> losses_of) {
  constexpr size_t kRuns = 200;
  struct Sums {
    double weight = 0;
    double loss = 0;
    double previous = 0;
  };
  std::vector<Sums> runs(std::min(kRuns, count));
  Sums all;
  for (size_t i = 0; i < count; ++i) {
    const RowLosses row = losses_of(i);
    for (Sums* sums : {&all, &runs[i * runs.size() / count]}) {
      sums->weight += row.weight;
      sums->loss += row.weight * row.loss;
      sums->previous += row.weight * row.previous;
    }
  }
  pb::PairedLosses result;
  if (all.weight <= 0) return result;
  const double excess = (all.loss - all.previous) / all.weight;
  double squares = 0;
  for (const Sums& run : runs)
    squares += std::pow(run.loss - run.previous - excess * run.weight, 2);
  result.set_loss(all.loss / all.weight);
  result.set_previous_loss(all.previous / all.weight);
  // Without the second term, a handful of rows could seem to have no error at all.
  result.set_standard_error(std::sqrt(squares) / all.weight +
                            std::abs(excess) / std::sqrt(static_cast<double>(runs.size())) / 2);
  return result;
}

pb::Comparison CompareLosses(ScoreType type, std::span<const PairedRow> rows) {
  pb::Comparison comparison;
  comparison.set_rows(rows.size());
  *comparison.mutable_plain() = LossesAt(type, rows, 0, 0);
  if (type == ScoreType::kLogOdds) {
    *comparison.mutable_shifted() = LossesAt(type, rows, BestShift(rows, &PairedRow::score),
                                             BestShift(rows, &PairedRow::previous_score));
  }
  comparison.set_previous_relative_loss(PreviousRelativeLoss(type, rows, comparison));
  return comparison;
}

}  // namespace nightjar
