// Adds 1 to the bias and to each feature of each row, in exact integers.
#pragma once

#include "models/design_matrix.h"

namespace nightjar {

// It pulls the counts as a learner would, and has no use for them: a run of `count` is an audit of
// the path that training takes.
class CountingBatch : public Batch {
 public:
  explicit CountingBatch(const pb::JobSpec& job) : design_(DesignMatrix::Create(job)) {}

  void Clear() override {
    design_->Clear();
    rows_ = 0;
  }
  void Add(const Rows& rows) override {
    design_->Add(rows);
    rows_ += static_cast<int64_t>(rows.size());
  }
  std::vector<KeyedValues> Seal() override {
    return design_->Seal(Precision::kFloat32, counts_, bias_);
  }
  double Learn(const StepContext& /*step*/) override {
    std::ranges::fill(counts_, 0);
    design_->Count(counts_);
    bias_ = rows_;
    return 0;
  }
  std::span<const float> Score() override { return {}; }

 private:
  std::unique_ptr<DesignMatrix> design_;
  int64_t rows_ = 0;
  std::vector<int64_t> counts_;
  int64_t bias_ = 0;
};

}  // namespace nightjar
