// A deep model's gradients, of the summed losses of a step's rows.
#pragma once

#include "learn/models/batch.h"
#include "learn/models/deep/network.h"
#include "learn/models/deep/number_smoother.h"
#include "learn/models/deep/step_features.h"
#include "learn/models/deep/vector_inputs.h"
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
  double LearnRows(size_t first, size_t count) override;
  void EndSpan() override;
  std::vector<double> OutputSums() const override { return output_sums_; }
  std::span<const float> Score() override;
  std::span<const float> residuals() const override { return residuals_; }
  void NoteSampled(size_t row) override;
  void AddOwnGradients(uint64_t job_rows, size_t row, std::vector<float>& gradients) const override;
  void Unlearn(const Rows& sample, const std::function<void()>& pull_squares,
               std::span<float> scores) override;

 private:
  // What one member of the crew needs for the rows that it takes, and learns from them.
  struct Learner {
    NetworkPass pass;
    FoldedColumns folded;
    PlainVector<float> sums;    // The gradients of the ids that repeat. Empty until it takes rows.
    Targets targets;            // Of the rows at hand.
    std::vector<float> slopes;  // Likewise.
    double loss = 0;
    std::vector<double> output_sums;
  };

  struct SampledRow {
    size_t row;
    std::vector<float> kept;  // See KeptSlopes.
  };

  // Loads `network`, and shares some rows out among the crew, in groups that suit FoldedColumns.
  void ShareRows(DeepNetwork& network, std::vector<Learner>& members, size_t first, size_t count,
                 absl::FunctionRef<void(Learner&, size_t first, size_t count)> work);
  EmbeddedRows WithValues(const EmbeddedRows& all, size_t first, size_t count);
  // Puts some rows' vectors behind the `columns` embeddings among a pass's inputs.
  void CopyVectors(size_t first, size_t count, size_t columns, NetworkPass& pass) const;
  // Sets a group's margins. Calls `after_pass` with the rows of each NetworkPass::Forward.
  void Forward(Learner& member, size_t first, size_t count,
               absl::FunctionRef<void(const EmbeddedRows&)> after_pass);
  void LearnGroup(Learner& learner, size_t first, size_t count);
  // `slopes` has room for each output of these rows.
  void FindSlopes(Learner& learner, size_t first, size_t rows, std::span<float> slopes);
  void KeepSlopes(const NetworkPass& pass, const EmbeddedRows& part, GridView input_slopes);
  // These write the sums of the learners' gradients, for one of slices() equal parts.
  void AddUpLayers(size_t slice);
  void AddUpIds(size_t slice, uint32_t first_id, uint32_t end_id);
  size_t slices() const { return 4 * crew_->size(); }
  void FindConstantFeatures();
  void HoldConstantFeatures(uint32_t first_id, uint32_t end_id);

  const pb::JobSpec& job_;
  size_t row_width_;  // In the embedding matrix.
  const int outputs_ = OutputCount(job_.input());
  float rows_worth_folding_;
  Crew alone_{1};
  Crew* crew_ = &alone_;
  std::optional<Crew> sealers_;  // The crew is busy with another batch while this one is sealed.
  DeepNetwork learning_;
  DeepNetwork scoring_;
  std::vector<Learner> learners_;  // These two are by member, once they are needed.
  std::vector<Learner> scorers_;

  Targets targets_;
  StepFeatures features_;
  NumberSmoother smoother_;
  const VectorInputs vector_inputs_{job_.input()};
  PlainVector<float> vectors_;              // Those inputs, by row.
  std::vector<Key> layer_keys_;             // Enough for the largest layer.
  std::vector<PlainVector<float>> values_;  // By matrix.
  std::vector<float> margins_;              // These two are [output][row].
  std::vector<std::vector<float>> day_levels_;
  std::vector<float> residuals_;  // Of the first output.
  std::vector<double> output_sums_;
  std::vector<SampledRow> sampled_;  // In order.
  // By column: the key that every row has had, in all steps so far. Empty before the first.
  std::vector<std::optional<Key>> constants_;
  const std::vector<Feature> recurring_;
  std::vector<uint32_t> held_ids_;
  std::vector<uint32_t> half_held_ids_;  // Only their linear weights are held.
};

}  // namespace nightjar
