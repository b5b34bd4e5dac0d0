#include "learn/models/lr/weight_replay.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace nightjar {
namespace {

constexpr size_t kSquareBins = 1024;  // Four for each power of two.

size_t BinOf(float squares) { return (std::bit_cast<uint32_t>(squares) >> 21) % kSquareBins; }

}  // namespace

WeightReplay::WeightReplay(const Rows& sample)
    : epochs_(sample.residuals.size() / sample.size()),
      lighter_(kSquareBins),
      curvatures_(kSquareBins * epochs_),
      shares_(kSquareBins * epochs_) {
  for (size_t row = 0; row < sample.size(); ++row) {
    const auto residuals = std::span(sample.residuals).subspan(row * epochs_, epochs_);
    const float stands_for = 1 / sample.chances[row];
    const size_t bin = BinOf(SumOfSquares(residuals));
    lighter_[bin].rows += stands_for;
    lighter_[bin].squares += stands_for * SumOfSquares(residuals);
    for (size_t epoch = 0; epoch < epochs_; ++epoch) {
      const float predicted = PredictionBehind(sample, row, residuals[epoch]);
      curvatures_[bin * epochs_ + epoch] += sample.weights[row] * predicted * (1 - predicted);
      shares_[bin * epochs_ + epoch] += stands_for * residuals[epoch] * residuals[epoch];
    }
  }
  for (size_t bin = 1; bin < kSquareBins; ++bin) {
    lighter_[bin].rows += lighter_[bin - 1].rows;
    lighter_[bin].squares += lighter_[bin - 1].squares;
  }
  for (size_t i = epochs_; i < curvatures_.size(); ++i) {
    curvatures_[i] += curvatures_[i - epochs_];
    shares_[i] += shares_[i - epochs_];
  }
  for (size_t i = 0; i < curvatures_.size(); ++i) {
    curvatures_[i] /= std::max(lighter_[i / epochs_].rows, 1.0F);
    const float all = lighter_[i / epochs_].squares;
    shares_[i] = all > 0 ? shares_[i] / all : 1 / static_cast<float>(epochs_);
  }
}

WeightReplay WeightReplay::OfFactors(const Rows& sample, std::span<const float> squares) {
  // Other rows wear a factor's change away, but also pass it on to their other factors, which
  // return it. This share is measured, not derived.
  constexpr float kNetWear = 0.6F;
  WeightReplay replay(sample);
  const float all = std::reduce(squares.begin(), squares.end());
  for (size_t epoch = 0; epoch < replay.epochs_ && all > 0; ++epoch) {
    const float share = squares[epoch] / all;
    const float growth =
        share / std::max(replay.shares_[(kSquareBins - 1) * replay.epochs_ + epoch], 1e-9F);
    for (size_t bin = 0; bin < kSquareBins; ++bin) {
      replay.shares_[bin * replay.epochs_ + epoch] = share;
      replay.curvatures_[bin * replay.epochs_ + epoch] *= kNetWear * growth;
    }
  }
  return replay;
}

// How many rows it takes to sum to `squares`. None of them can have more than that.
float WeightReplay::RowsBehind(float squares) const {
  const Totals& lighter = lighter_[BinOf(squares)];
  const float rows = lighter_.back().rows;
  const float capped = lighter.squares + (rows - lighter.rows) * squares;
  return capped > 0 ? squares / capped * rows : 0;
}

OtherRows WeightReplay::OthersOf(float squares, size_t epoch) const {
  const size_t place = BinOf(squares) * epochs_ + epoch;
  return {RowsBehind(squares), curvatures_[place], shares_[place]};
}

float WeightReplay::Without(const Adagrad& rule, float value, float squares,
                            std::span<const float> gradients, float scale, float response,
                            float tonight) const {
  // Beside a heavy row's squares, those of a few light rows are lost in the rounding. They still
  // moved the weight before it came, so they are taken to be as large as could go unseen.
  const float unseen = kLostInRounding * squares;
  const float rest = std::max(squares - SumOfSquares(gradients), unseen);
  const float rows = rest > unseen ? RowsBehind(rest / scale) : 0;
  const float* curvatures = &curvatures_[BinOf(rest / scale) * epochs_];
  // Heavy rows are learnt by heart sooner than light ones, so their gradients fade faster.
  const float* shares = &shares_[BinOf(rest / scale) * epochs_];
  WeightCourse with;
  WeightCourse without;
  float own_squares = 0;
  float other_squares = 0;
  const auto follow_others = [&](size_t epoch, float part) {
    other_squares += part * rest * shares[epoch] / 2;
    const float pull = part * std::sqrt(shares[epoch]);
    const auto follow = [&](WeightCourse& course, float step) {
      float stiffness = response * curvatures[epoch];
      if (rule.l2() > 0) stiffness += rule.l2() / (1 - rule.l2() * step / 2);  // It acts in leaps.
      course.Follow(pull, part * rows / 2 * stiffness, step);
    };
    follow(without, rule.StepSize(other_squares));
    if (own_squares > 0) return follow(with, rule.StepSize(other_squares + own_squares));
    with = without;
  };
  for (size_t half = 0; half < 2 * epochs_ && tonight < 1; ++half)
    follow_others(half / 2, 1 - tonight);
  for (size_t epoch = 0; epoch < epochs_; ++epoch) {
    follow_others(epoch, tonight);
    const float own = gradients[epoch];
    float so_far = other_squares + own_squares;
    rule.shrinks() ? rule.FoldOne<true>(own, with.own, so_far)
                   : rule.FoldOne<false>(own, with.own, so_far);
    own_squares += own * own;
    if (rule.l2() > 0) with.pulled *= 1 - rule.l2() * rule.StepSize(so_far);
    follow_others(epoch, tonight);
  }
  if (!(with.pulled > 0)) return value;
  if (!rule.shrinks()) return (value - with.own) / with.pulled * without.pulled;
  const float shrinkage = value == 0 ? 0 : std::copysign(rule.l1() / rule.Divisor(squares), value);
  const float left = (value + shrinkage - with.own) / with.pulled * without.pulled;
  return left - Saturate(left, rule.l1() / rule.Divisor(rest));
}

}  // namespace nightjar
