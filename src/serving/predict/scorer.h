// Scores encoded rows against a loaded model. Every interface predicts through this.
#pragma once

#include "job/outputs.h"
#include "learn/models/formula.h"
#include "serving/predict/model.h"

namespace nightjar {

// For one thread at a time. It keeps its memory from call to call.
class Scorer {
 public:
  // `model` must pass CheckScores, and outlive the scorer.
  explicit Scorer(const Model& model);
  Scorer(const Scorer&) = delete;
  Scorer& operator=(const Scorer&) = delete;
  ~Scorer() { pool_->GiveBack(std::move(formula_)); }

  const Model& model() const { return model_; }
  const Formula& formula() const { return *formula_; }
  ScoreType type() const { return type_; }
  size_t outputs() const {  // One for each of ScoredLabels.
    return std::max(OutputCount(model_.job().input()), 1 + model_.job().module().labels_size());
  }
  // Scores are [output][row], and predictions [row][output]. They are valid until the next call.
  // Both refuse rows that do not have the model's columns.
  absl::StatusOr<std::span<const float>> Score(const Rows& rows);
  absl::StatusOr<std::span<const float>> Predict(const Rows& rows);

  // `rows` must be well formed.
  absl::StatusOr<Effects> Explain(const Rows& rows, size_t row) {
    absl::StatusOr<Effects> effects;
    NJ_RETURN_IF_ERROR(model_.Read([&] { effects = formula_->Explain(rows, row); }));
    return effects;
  }

 private:
  const Model& model_;
  ScoreType type_;
  std::shared_ptr<FormulaPool> pool_;  // Shared, so that the destructor does not need the model.
  std::unique_ptr<Formula> formula_;
  std::vector<float> scores_;
  std::vector<float> predictions_;
};

// Whether these rows, which may come from a user's own code, have the columns of `job`.
bool IsWellFormed(const Rows& rows, const pb::JobSpec& job);
// Whether rows that were encoded for one input have the features that the model's would give them.
absl::Status CheckSameEncoding(const pb::InputSpec& rows, const pb::InputSpec& model);

}  // namespace nightjar
