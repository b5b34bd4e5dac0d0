#include "learn/logistic.h"

#include <cmath>

#include "learn/kernels.h"

namespace nightjar {

void LogisticBatch::Clear() {
  design_->Clear();
  targets_.Clear();
}

void LogisticBatch::Add(const Rows& rows) {
  design_->Add(rows);
  targets_.Add(rows);
}

std::vector<KeyedValues> LogisticBatch::Seal() {
  return design_->Seal(Precision::kBfloat16, values_, bias_);
}

std::span<const float> LogisticBatch::Score() {
  margins_.assign(targets_.size(), bias_);
  design_->Multiply(values_, margins_);
  return margins_;
}

double LogisticBatch::Learn() {
  const double loss = SumLogLoss(Score(), targets_);
  bias_ = Centre() * BiasShare(job_, targets_.size());
  std::ranges::fill(values_, 0);
  design_->MultiplyTransposed(residuals_, values_);
  return loss;
}

// Finds by Newton's method the shift of all margins that best fits the step's labels, and leaves
// the residuals at that shift. Without it, each of a row's features would correct the whole error
// in the click rate, in every worker at once. A unit prior keeps the shift finite.
float LogisticBatch::Centre() {
  constexpr int kMaxIterations = 8;
  constexpr float kTolerance = 0.002F;
  residuals_.resize(targets_.size());
  float shift = 0;
  for (int i = 0; i < kMaxIterations; ++i) {
    const Slope slope = LogisticResiduals(margins_, shift, targets_, residuals_);
    const float step = std::clamp(-(slope.gradient + shift) / (slope.curvature + 1), -1.0F, 1.0F);
    shift += step;
    if (std::abs(step) < kTolerance) break;
  }
  return shift;
}

}  // namespace nightjar
