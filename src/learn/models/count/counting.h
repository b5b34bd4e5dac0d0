// Adds 1 to the bias and to each feature of each row, in exact integers.
#pragma once

#include "learn/models/design_matrix.h"

namespace nightjar {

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
  // Enough to reach every shard, and for a run with small steps to audit the path of a learner.
  std::optional<size_t> TokenPull() const override { return 16384; }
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
