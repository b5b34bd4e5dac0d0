// A deep model's gradients, of the summed log loss of a step's rows.
#pragma once

#include "learn/models/batch.h"
#include "learn/models/deep/network.h"
#include "learn/models/deep/step_features.h"
#include "learn/models/targets.h"

namespace nightjar {

// It learns with the given multiplier. It scores in float32, as every scorer of the model does.
class DeepBatch : public Batch {
 public:
  explicit DeepBatch(const pb::JobSpec& job, const Multiplier& multiplier = *Multipliers().back());

  void UseCrew(Crew& crew) override { crew_ = &crew; }
  void Clear() override;
  void Add(const Rows& rows) override;
  std::vector<KeyedValues> Seal() override;
  double Learn(const StepContext& step) override;
  std::span<const float> Score() override;
  std::span<const float> residuals() const override { return residuals_; }

 private:
  // What one member of the crew learns from the rows that it takes.
  struct Learner {
    NetworkPass pass;
    PlainVector<float> sums;  // The gradients of the ids that repeat.
    Targets targets;          // Of the rows at hand.
    double loss = 0;
  };

  void Load(DeepNetwork& network);
  // The step's rows pass through the network in this many groups.
  size_t groups() const;
  // Sets the group's margins.
  EmbeddedRows Forward(NetworkPass& pass, size_t group);
  void LearnGroup(Learner& learner, size_t group);
  // Writes the sum of the learners' gradients for one of `slices` equal parts of each matrix.
  void AddUp(size_t slice, size_t slices);
  void HoldConstantFeatures();

  const pb::JobSpec& job_;
  size_t row_width_;  // In the embedding matrix.
  Crew alone_{1};
  Crew* crew_ = &alone_;
  DeepNetwork learning_;
  DeepNetwork scoring_;
  std::vector<Learner> learners_;  // These two are by member, once they are needed.
  std::vector<NetworkPass> scorers_;

  Targets targets_;
  StepFeatures features_;
  std::vector<Key> layer_keys_;             // Enough for the largest layer.
  std::vector<PlainVector<float>> values_;  // By matrix.
  std::vector<float> margins_;              // These three are by row.
  std::vector<float> day_levels_;
  std::vector<float> residuals_;
  // By column: the key that every row has had, in all steps so far. Empty before the first.
  std::vector<std::optional<Key>> constants_;
};

}  // namespace nightjar
