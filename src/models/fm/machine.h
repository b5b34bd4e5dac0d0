// A factorization machine's step: the interactions, on top of a logistic regression's step.
#pragma once

#include "models/distinct.h"
#include "models/fm/kernels.h"
#include "models/lr/logistic.h"
#include "models/value_scales.h"

namespace nightjar {

class MachineBatch : public Batch {
 public:
  explicit MachineBatch(const pb::JobSpec& job);

  void Clear() override;
  void Add(const Rows& rows) override;
  std::vector<KeyedValues> Seal() override;
  double Learn(const StepContext& step) override;
  std::optional<KeyedValues> NarrowedPush(MatrixId matrix) override;
  std::span<const float> Score() override;

 private:
  void AddToBag(const Rows& rows);
  std::vector<float> PairWeights() const;
  void Slice();
  void CountFeatures();
  void CentreGradients(std::span<FactorSlice> gradients) const;
  void ChoosePush(const StepContext& step);

  const pb::JobSpec& job_;
  const pb::MatrixSpec& factor_matrix_;
  size_t rank_;
  pb::JobSpec linear_job_;
  LogisticBatch linear_;
  Fields fields_;
  size_t columns_;  // Those that have factors, which crosses do not.
  ValueScaler scaler_;

  Distinct<Feature, uint32_t> distinct_;
  FieldRows rows_;
  std::vector<Feature> bag_features_;
  std::vector<float> factors_;  // By id. After Learn, the gradients of `pushed_keys_`.
  std::vector<Key> pushed_keys_;
  std::vector<Key> pair_keys_;
  std::vector<float> pair_values_;

  struct Use {
    uint32_t count = 0;
    uint32_t column = 0;  // `columns_` for the sparse part.
  };
  std::vector<Use> uses_;                         // By id.
  std::vector<std::vector<FactorSlice>> slices_;  // These two are [slice][id].
  std::vector<std::vector<FactorSlice>> gradients_;
  std::vector<float> interactions_;  // By row.
};

}  // namespace nightjar
