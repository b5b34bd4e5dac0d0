#include "learn/models/lr/logistic.h"

#include <cmath>
#include <utility>

#include "core/protocol/data_frames.h"
#include "core/table/idleness.h"
#include "job/shape.h"
#include "learn/models/feature_matrices.h"
#include "learn/models/lr/leave_one_out.h"
#include "learn/models/lr/thinning.h"

namespace nightjar {
namespace {

// For the square of a step's summed residual, over its variance: four deviations.
constexpr float kBeyondChance = 16;
constexpr float kPrior = 0.25F;           // A curvature that keeps a shift finite.
constexpr float kLeastCurvature = 1e-9F;  // Rows may all weigh nothing.

float ShortestHorizon(const pb::JobSpec& job) {
  return 1.5F * static_cast<float>(RowsInFlight(job));
}

// The bias is a running average over this many rows. They are more than all that may have read the
// same value, or it would overshoot. Later they are more, which calms it, but they become a small
// part of the job: the weights sink as rare features are learnt, and the bias must keep up.
// Where clicks are common it is calm sooner.
float BiasHorizon(const pb::JobSpec& job, float so_far, float row_curvature) {
  // A click that weighs 100 is still one click, and calms the bias no more than any other.
  row_curvature /= std::max(job.series().heavy_click(), 1.0F);
  constexpr float kCalmCurvature = 3000;  // Leaves the bias a deviation of 1.3%.
  const float calm = std::min(kCalmCurvature / row_curvature, 250e3F);
  const float usual = std::min({so_far / 6, calm + so_far / 40, 1e6F});
  // One click must not throw the bias. A warm start's is known from earlier rows, and needs more.
  constexpr float kFewestClicks = 4;
  constexpr float kClicksOfWarmStart = 100;
  const float rows_of_click = job.series().weight_unit() / row_curvature;
  const float inherited =
      std::min(static_cast<float>(job.series().rows()) / 6, kClicksOfWarmStart * rows_of_click);
  return std::max({ShortestHorizon(job), usual, kFewestClicks * rows_of_click, inherited});
}

// The share of a step's error in the click rate that stays in the weights' gradients. A little
// helps the bias keep up, but all of a row's features act on it, in all workers, and more would
// swing the model. So it is sized by what it corrects in a round trip, which is least while the
// start is settling. AdaGrad's effect in a window is the root of its curvature over its number.
float WeightsShare(const pb::JobSpec& job, float so_far, float row_curvature) {
  const float windows = so_far / static_cast<float>(job.window_rows());
  const float in_round_trip = 0.12F * windows / (windows + 100);
  const float in_window =
      in_round_trip * static_cast<float>(job.window_rows()) / static_cast<float>(RowsInFlight(job));
  const float window_curvature = static_cast<float>(job.window_rows()) * row_curvature;
  return std::min(1.0F, in_window * std::sqrt(windows / window_curvature));
}

}  // namespace

void LogisticBatch::Clear() {
  design_->Clear();
  targets_.Clear();
  day_levels_.clear();
}

void LogisticBatch::Add(const Rows& rows) {
  design_->Add(rows);
  targets_.Add(rows);
  day_levels_.resize(targets_.size());
  AddDayLevels(job_.averages(), rows, std::span(day_levels_).last(rows.size()));
}

std::vector<KeyedValues> LogisticBatch::Seal() {
  parts_ = design_->Seal(Precision::kBfloat16, values_, bias_);
  return parts_;
}

std::span<const float> LogisticBatch::Score(std::span<const float> terms) {
  margins_.assign(targets_.size(), bias_);
  design_->MultiplyInOrder(values_, margins_);
  for (size_t row = 0; row < terms.size(); ++row) margins_[row] += terms[row];
  return margins_;
}

double LogisticBatch::Learn(const StepContext& step, std::span<const float> terms) {
  const auto so_far = static_cast<float>(step.job_rows);
  margins_ = day_levels_;
  for (float& margin : margins_) margin += bias_;
  for (size_t row = 0; row < terms.size(); ++row) margins_[row] += terms[row];
  design_->Multiply(values_, margins_);
  const double loss = SumLogLoss(margins_, targets_);
  rows_seen_ += static_cast<double>(targets_.size());
  entries_seen_ += static_cast<double>(design_->entries());
  const Slope uncentred = SlopesAt(0);
  bias_ = Centre(uncentred, so_far);
  if (IsWide()) {
    // Every task sees the same drift, and undoes its share.
    bias_ -= drift_.PerStep(*design_, parts_, curvatures_, step.number) /
             static_cast<float>(step.workers > 0 ? step.workers : job_.workers());
  }
  if (ThinningLeavesTraces(job_)) weights_ = values_;
  std::ranges::fill(values_, 0);
  design_->MultiplyTransposed(residuals_, values_);
  // Centring hides the effect of a feature that all of the step's rows share.
  for (const size_t place : design_->GroupingPlaces()) values_[place] = uncentred.gradient;
  ThinPushes(job_, step, parts_, weights_);
  if (!gradient_scales_.empty() || !entry_scales_.empty()) {
    std::ranges::transform(
        values_, ScalesByPlace(), values_.begin(),
        [](float gradient, float scale) { return gradient == kTrace ? kTrace : gradient * scale; });
  }
  // Tonight's date must not take a share of the bias, which tomorrow's rows would then lack.
  for (const size_t place : design_->ConstantPlaces()) values_[place] = kTrace;
  return loss;
}

std::vector<float> LogisticBatch::ScalesByPlace() const {
  std::vector<float> scales(values_.size(), 1);
  if (!gradient_scales_.empty()) design_->SpreadByColumn(gradient_scales_, scales);
  if (!entry_scales_.empty()) design_->SpreadByEntry(entry_scales_, scales);
  return scales;
}

void LogisticBatch::Unlearn(const Rows& sample, const std::function<void()>& pull_squares,
                            std::span<float> scores) {
  const std::vector<float> values = values_;
  pull_squares();
  const std::vector<float> scales = ScalesByPlace();
  std::vector<LearntWeight> weights;
  for (const KeyedValues& part : std::span(parts_).first(parts_.size() - 1)) {  // Not the bias.
    for (const float squares : std::get<std::span<float>>(part.values)) {
      weights.push_back({values[weights.size()], squares, part.matrix, scales[weights.size()]});
    }
  }
  LeaveOneOut(job_, *design_, weights, sample, scores);
}

// Finds the shift of all margins that best fits the step's labels, leaves the residuals at that
// shift, and returns what to add to the bias. Without it, each of a row's features would correct
// the whole error in the click rate, in every worker at once.
//
// The end of the way is taken as a straight line: with few clicks to a step, the exact shift is
// negative on average, which would drag every weight down.
float LogisticBatch::Centre(Slope slope, float so_far) {
  if (targets_.size() == 0) return 0;
  const Slope uncentred = slope;
  const float shift = Approach(slope);
  const auto rows = static_cast<float>(targets_.size());
  const float curvature = slope.curvature + kLeastCurvature;
  curvature_seen_ += curvature;
  const float horizon = Horizon(uncentred, so_far);

  // Nothing would remain of a lone row. Wide rows would overcorrect even a small share.
  float kept = 1;
  if (rows > 1) kept = IsWide() ? 0 : WeightsShare(job_, so_far, curvature / rows);
  const float rest = (kept - 1) * slope.gradient / curvature;
  for (size_t i = 0; i < residuals_.size(); ++i) residuals_[i] += rest * curvatures_[i];

  // A floor, unlike a prior, lets a row count alike in small and large steps. It matters after a
  // stretch without clicks, when the straight line would throw the bias far beyond its goal.
  const float floor = std::min(kPrior, static_cast<float>(rows * curvature_seen_ / rows_seen_ / 2));
  return (shift - slope.gradient / std::max(curvature, floor)) * rows / horizon;
}

float LogisticBatch::Horizon(Slope slope, float so_far) const {
  const auto row_curvature = static_cast<float>(curvature_seen_ / rows_seen_) + kLeastCurvature;
  const float usual = BiasHorizon(job_, so_far, row_curvature);
  return std::max(usual, GroupStandsOut(slope) ? so_far : 0);
}

// The weights' updates then move the mean margin faster than the bias could follow.
bool LogisticBatch::IsWide() const { return entries_seen_ > kWideRowFeatures * rows_seen_; }

// Whether the rows share a value, such as a site, and their click rate is far off. The bias must
// then leave the error to that value's weight, or it would forget the other sites. The test is
// strict where clicks are few, as their chance excesses must still reach the bias.
bool LogisticBatch::GroupStandsOut(Slope slope) const {
  return slope.gradient * slope.gradient > kBeyondChance * (slope.curvature + kBeyondChance) &&
         !design_->GroupingPlaces().empty();
}

// Newton's method, for as long as the error is large and beyond chance. Returns the shift reached,
// and updates `slope` to it.
float LogisticBatch::Approach(Slope& slope) {
  constexpr int kMaxIterations = 8;
  float shift = 0;
  for (int i = 0; i < kMaxIterations; ++i) {
    const float step = -slope.gradient / (slope.curvature + kPrior);
    if (std::abs(step) < 0.25F || -step * slope.gradient < kBeyondChance) break;
    shift += std::clamp(step, -1.0F, 1.0F);
    slope = SlopesAt(shift);
  }
  return shift;
}

Slope LogisticBatch::SlopesAt(float shift) {
  residuals_.resize(targets_.size());
  curvatures_.resize(targets_.size());
  return LogisticSlopes(margins_, shift, targets_, residuals_, curvatures_);
}

}  // namespace nightjar
