// A deep model's gradients, of the summed log loss of a step's rows.
#pragma once

#include "learn/models/batch.h"
#include "learn/models/deep/network.h"
#include "learn/models/distinct.h"
#include "learn/models/targets.h"

namespace nightjar {

class DeepBatch : public Batch {
 public:
  explicit DeepBatch(const pb::JobSpec& job);

  void Clear() override;
  void Add(const Rows& rows) override;
  std::vector<KeyedValues> Seal() override;
  double Learn(const StepContext& step) override;
  std::span<const float> Score() override;
  std::span<const float> residuals() const override { return residuals_; }

 private:
  // The keys of one matrix that the step uses, and their rows.
  struct Part {
    std::vector<Key> keys;
    std::vector<float> values;
  };

  void LoadLayers();
  void HoldConstantFeatures();
  // Sets the margins of the network's next few rows from `first` on, and returns them.
  std::span<float> Forward(size_t first);

  const pb::JobSpec& job_;
  size_t row_width_;  // In the embedding matrix.
  FeatureLister lister_;
  DeepNetwork network_;

  Targets targets_;
  std::vector<size_t> first_uses_{0};  // Of each row, and then their number.
  std::vector<Feature> features_;      // These three are by use.
  std::vector<FeatureUse> uses_;
  std::vector<uint32_t> ids_;
  Distinct<Feature, uint32_t> distinct_;

  std::vector<Part> parts_;  // By matrix.
  std::vector<float> bias_row_;
  std::vector<float> margins_;  // These three are by row.
  std::vector<float> day_levels_;
  std::vector<float> residuals_;
  // By column: the feature that every row has had, in all steps so far. Empty before the first.
  std::vector<std::optional<Feature>> constants_;
  std::vector<float> gradients_;  // Of the embedding matrix's part.
  // These two are for the rows of the last Forward.
  std::span<const FeatureUse> current_uses_;
  std::vector<float*> addresses_;
};

}  // namespace nightjar
