// Finds what a weight would be had one row of a level sample not been trained: journal/level.md.
#pragma once

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "core/table/arithmetic.h"
#include "nightjar/rows.h"

namespace nightjar {

inline float SumOfSquares(std::span<const float> terms) {
  return std::inner_product(terms.begin(), terms.end(), terms.begin(), 0.0F);
}

// The weight with which a row of a level sample was trained.
inline float OwnWeight(const Rows& sample, size_t row) {
  return sample.weights[row] * sample.chances[row];
}

inline float PredictionBehind(const Rows& sample, size_t row, float residual) {
  return std::clamp(sample.labels[row] + residual / OwnWeight(sample, row), 0.0F, 1.0F);
}

// This share of a weight's squares cannot be told from the rounding of one row's.
constexpr float kLostInRounding = 1e-5F;

// A weight in the course of the night, as own + pulled * P, where P is the other rows' unknown
// pull.
struct WeightCourse {
  // Many small steps, in which `stiffness` wears away whatever the weight has.
  void Follow(float pull, float stiffness, float step) {
    const float wear = stiffness * step;
    const float left = 1 / (1 + wear + wear * wear / 2);  // About e^-wear.
    own *= left;
    pulled = (pulled + pull * step * (1 + wear / 2)) * left;
  }

  float own = 0;
  float pulled = 0;
};

// The other rows of a weight, in one epoch.
struct OtherRows {
  float rows;
  float curvature;  // Of each.
  float share;      // Of their squares in all epochs.
};

// Replays AdaGrad for one weight, with the row in the middle of each epoch and the other rows
// spread evenly. It finds the pull with which those end at the weight's real value, and then where
// that pull alone would have ended. The sample says what the other rows are like.
class WeightReplay {
 public:
  // `sample` has at least one row, with residuals.
  explicit WeightReplay(const Rows& sample);
  // For factors, whose gradients grow with the factors. `squares` sums them for each epoch.
  static WeightReplay OfFactors(const Rows& sample, std::span<const float> squares);

  // The weight has `value` and `squares`, and got `gradients` from the row, one in each epoch.
  // `scale` is the usual square of a gradient over its row's residual, and `response` how fast the
  // gradient grows with the weight, over its row's curvature. They differ if gradients are scaled.
  // The share `tonight` of the other rows is this job's, and the rest came before.
  float Without(const Adagrad& rule, float value, float squares, std::span<const float> gradients,
                float scale, float response, float tonight = 1) const;
  // Those whose squared residuals add up to `squares`.
  OtherRows OthersOf(float squares, size_t epoch) const;

 private:
  struct Totals {
    float rows = 0;
    float squares = 0;
  };

  float RowsBehind(float squares) const;

  size_t epochs_;
  // The night's rows are binned by their squared residuals.
  std::vector<Totals> lighter_;    // Of a bin and those below.
  std::vector<float> curvatures_;  // [bin][epoch]: the mean over the same rows.
  std::vector<float> shares_;      // [bin][epoch]: the epoch's share of the same rows' squares.
};

}  // namespace nightjar
