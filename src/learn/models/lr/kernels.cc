#include "learn/models/lr/kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/vectorize.h"

namespace nightjar {
namespace {

// Rows summed as floats. Over a whole step their rounding would add up to a percent.
constexpr size_t kRun = 4096;

// e^-|x|, to about six digits: a power of two, built in the exponent's bits, times a short series.
inline float Decay(float x) {
  const float magnitude = std::abs(x) < 80 ? std::abs(x) : 80;
  const auto halvings = static_cast<int>(magnitude * 1.442695F + 0.5F);
  const float r = static_cast<float>(halvings) * 0.6931472F - magnitude;
  const float series =
      1 + r * (1 + r * (1.F / 2 + r * (1.F / 6 + r * (1.F / 24 + r * (1.F / 120)))));
  return series * std::bit_cast<float>((127 - halvings) << 23);
}

// log(1 + x) for x from 0 to 1, to about five digits, as 2 atanh(x / (2 + x)).
inline float Log1p(float x) {
  const float t = x / (2 + x);
  const float square = t * t;
  return t * (2 + square * (2.F / 3 + square * (2.F / 5 + square * (2.F / 7))));
}

}  // namespace

NJ_VECTORIZED Slope LogisticSlopes(std::span<const float> margins, float shift,
                                   const Targets& targets, std::span<float> residuals,
                                   std::span<float> curvatures) {
  const float* labels = targets.labels.data();
  const float* weights = targets.weights.data();
  Slope sum;
  for (size_t first = 0; first < margins.size(); first += kRun) {
    const size_t end = std::min(first + kRun, margins.size());
    float gradient = 0;
    float curvature = 0;
#pragma omp simd reduction(+ : gradient, curvature)
    for (size_t i = first; i < end; ++i) {
      const float margin = margins[i] + shift;
      const float likelier = 1 / (1 + Decay(margin));
      const float chance = 0.5F + std::copysign(likelier - 0.5F, margin);
      gradient += residuals[i] = weights[i] * (chance - labels[i]);
      curvature += curvatures[i] = weights[i] * likelier * (1 - likelier);
    }
    sum.gradient += gradient;
    sum.curvature += curvature;
  }
  return sum;
}

NJ_VECTORIZED float SumLogLoss(std::span<const float> margins, const Targets& targets) {
  const float* labels = targets.labels.data();
  const float* weights = targets.weights.data();
  float sum = 0;
  for (size_t first = 0; first < margins.size(); first += kRun) {
    const size_t end = std::min(first + kRun, margins.size());
    float loss = 0;
#pragma omp simd reduction(+ : loss)
    for (size_t i = first; i < end; ++i) {
      const float margin = margins[i];
      loss +=
          weights[i] * (Log1p(Decay(margin)) + std::abs(margin) / 2 + margin * (0.5F - labels[i]));
    }
    sum += loss;
  }
  return sum;
}

}  // namespace nightjar
