// Matrix factorization's gradients: rating = mean + two biases + user factors . item factors.
#pragma once

#include "learn/models/batch.h"
#include "learn/models/distinct.h"
#include "learn/models/mf/kernels.h"
#include "learn/models/mf/rating.h"
#include "learn/models/mf/weak_directions.h"

namespace nightjar {

class FactorizationBatch : public Batch {
 public:
  explicit FactorizationBatch(const pb::JobSpec& job);

  void Clear() override;
  void Add(const Rows& rows) override;
  std::vector<KeyedValues> Seal() override;
  double Learn(const StepContext& step) override;
  std::span<const float> Score() override;

 private:
  // The step's users, or its items.
  struct Side {
    FactorRows rows;
    WeakDirections weak;
    Distinct<Feature, uint32_t> distinct;
    std::vector<Feature> features;  // These two by rating.
    std::vector<uint32_t> ids;
    std::vector<Key> keys;  // These two by id.
    std::vector<float> values;
  };

  std::span<const float> RowOf(const Side& side, size_t rating) const {
    return {&side.values[side.ids[rating] * width_], width_};
  }

  const pb::JobSpec& job_;
  size_t width_;
  std::array<Side, 2> sides_;  // By matrix, which is also the column.
  Targets targets_;
  std::vector<float> mean_row_;
  std::vector<float> scores_;
};

}  // namespace nightjar
