#include "learn/logistic.h"

#include <cmath>

#include "learn/kernels.h"

namespace nightjar {
namespace {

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
  bias_ = Centre() * static_cast<float>(targets_.size()) / BiasHorizon(job_, step);
  std::ranges::fill(values_, 0);
  design_->MultiplyTransposed(residuals_, values_);
  return loss;
}

// Finds by Newton's method the shift of all margins that best fits the step's labels, and leaves
// the residuals at that shift. Without it, each of a row's features would correct the whole error
// in the click rate, in every worker at once. A unit prior keeps the shift finite.
// Returns an estimate of how far the bias should move.
float LogisticBatch::Centre() {
  constexpr int kMaxIterations = 8;
  constexpr float kTolerance = 0.002F;
  constexpr float kEnoughCurvature = 16;
  residuals_.resize(targets_.size());
  const Slope first = LogisticResiduals(margins_, 0, targets_, residuals_);
  Slope slope = first;
  float shift = 0;
  for (int i = 0; i < kMaxIterations; ++i) {
    const float step = std::clamp(-(slope.gradient + shift) / (slope.curvature + 1), -1.0F, 1.0F);
    shift += step;
    if (std::abs(step) < kTolerance) break;
    slope = LogisticResiduals(margins_, shift, targets_, residuals_);
  }
  if (first.curvature >= kEnoughCurvature) return shift;
  // With only a few clicks to a step, the shift's mean is not 0 when the bias is right. This is.
  return std::min(-first.gradient / (first.curvature + 0.25F), 8.0F);
}

}  // namespace nightjar
