// Logistic regression's gradients, centred so that the bias alone corrects the click rate.
#pragma once

#include "learn/calibration/day_levels.h"
#include "learn/models/design_matrix.h"
#include "learn/models/lr/alike_columns.h"
#include "learn/models/lr/kernels.h"
#include "learn/models/lr/margin_drift.h"

namespace nightjar {

class LogisticBatch : public Batch {
 public:
  explicit LogisticBatch(const pb::JobSpec& job) : job_(job), design_(DesignMatrix::Create(job)) {}

  void Clear() override;
  void Add(const Rows& rows) override;
  std::vector<KeyedValues> Seal() override;
  double Learn(const StepContext& step) override { return Learn(step, {}); }
  std::span<const float> Score() override { return Score({}); }
  void VisitColumns(const ColumnVisitor& visit) const override {
    design_->VisitColumns(values_, visit);
  }
  float bias() const override { return bias_; }
  std::span<const float> residuals() const override { return residuals_; }
  void Unlearn(const Rows& sample, const std::function<void()>& pull_squares,
               std::span<float> scores) override;

  // For a model that adds a term of its own to each row's margin.
  double Learn(const StepContext& step, std::span<const float> terms);
  std::span<const float> Score(std::span<const float> terms);

 private:
  float Centre(Slope slope, float so_far);
  float Horizon(Slope slope, float so_far) const;
  bool IsWide() const;
  bool GroupStandsOut(Slope slope) const;
  float Approach(Slope& slope);
  Slope SlopesAt(float shift);
  std::vector<float> ScalesByPlace() const;

  const pb::JobSpec& job_;
  std::unique_ptr<DesignMatrix> design_;
  std::vector<float> gradient_scales_ = GradientScales(job_);
  absl::flat_hash_map<Feature, float> entry_scales_ = EntryGradientScales(job_);
  Targets targets_;
  std::vector<float> values_;   // By place: weights, then gradients.
  std::vector<float> weights_;  // A copy of the first, if thinning needs it.
  float bias_ = 0;
  std::vector<float> day_levels_;  // By row. Scores get theirs from ApplyAverages.
  std::vector<KeyedValues> parts_;
  std::vector<float> margins_;
  std::vector<float> residuals_;
  std::vector<float> curvatures_;
  double rows_seen_ = 0;  // These outlast the step.
  double entries_seen_ = 0;
  double curvature_seen_ = 0;
  MarginDrift drift_;
};

}  // namespace nightjar
