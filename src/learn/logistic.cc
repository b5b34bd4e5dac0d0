#include "learn/logistic.h"

#include <cmath>

namespace nightjar {
namespace {

// For the square of a step's summed residual, over its variance: four deviations.
constexpr float kBeyondChance = 16;

// The bias is a running average over this many rows. They are more than all that may have read the
// same value, or it would overshoot. Later they are more, which calms it, but it still follows
// drift.
float BiasHorizon(const pb::JobSpec& job, StepNumber step) {
  constexpr uint64_t kCalmRows = 1'000'000;
  const uint64_t in_flight = job.window_rows() * (job.staleness() + uint64_t{1});
  return static_cast<float>(
      std::max(in_flight * 3 / 2, std::min(job.window_rows() * step / 6, kCalmRows)));
}

}  // namespace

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

double LogisticBatch::Learn(TaskId /*task*/, StepNumber step) {
  const double loss = SumLogLoss(Score(), targets_);
  const Slope uncentred = SlopesAt(0);
  bias_ = Centre(uncentred) * static_cast<float>(targets_.size()) / BiasHorizon(job_, step);
  std::ranges::fill(values_, 0);
  design_->MultiplyTransposed(residuals_, values_);
  // Centring hides the effect of a feature that all of the step's rows share.
  for (const size_t place : design_->GroupingPlaces()) values_[place] = uncentred.gradient;
  return loss;
}

// Returns the shift of all margins that best fits the step's labels, and leaves the residuals at
// that shift. Without it, each of a row's features would correct the whole error in the click rate,
// in every worker at once.
//
// Newton's method runs only while the error is large and beyond chance. The last step is applied to
// the residuals as a straight line: with few clicks to a step, the exact shift is negative on
// average, which would drag every weight down.
float LogisticBatch::Centre(Slope slope) {
  constexpr int kMaxIterations = 8;
  constexpr float kPrior = 0.25F;  // Keeps the shift finite.
  constexpr float kLargestStep = 10;
  float shift = 0;
  float step = 0;
  for (int i = 0;; ++i) {
    step = -slope.gradient / (slope.curvature + kPrior);
    if (i == kMaxIterations || std::abs(step) < 0.25F || -step * slope.gradient < kBeyondChance)
      break;
    shift += std::clamp(step, -1.0F, 1.0F);
    slope = SlopesAt(shift);
  }
  step = std::clamp(step, -kLargestStep, kLargestStep);
  for (size_t i = 0; i < residuals_.size(); ++i) residuals_[i] += step * curvatures_[i];
  return shift + step;
}

Slope LogisticBatch::SlopesAt(float shift) {
  residuals_.resize(targets_.size());
  curvatures_.resize(targets_.size());
  return LogisticSlopes(margins_, shift, targets_, residuals_, curvatures_);
}

}  // namespace nightjar
