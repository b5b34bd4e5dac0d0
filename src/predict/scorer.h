// Scores rows against a loaded model, with the same Batch that trained it.
#pragma once

#include "models/model_kind.h"
#include "predict/model.h"

namespace nightjar {

// For one thread at a time. It keeps its memory from call to call.
class Scorer {
 public:
  // `model` must pass CheckPredicts, and outlive the scorer.
  explicit Scorer(const Model& model);

  ScoreType type() const { return type_; }
  // One for each row. Both refuse rows that do not have the model's columns.
  absl::StatusOr<std::vector<float>> Score(const Rows& rows);
  absl::StatusOr<std::vector<float>> Predict(const Rows& rows);

 private:
  void Append(const Rows& rows, std::vector<float>& scores);

  const Model& model_;
  ScoreType type_;
  std::unique_ptr<Batch> batch_;
};

// Whether a batch of `job` can take these rows, which may come from a user's own code.
bool IsWellFormed(const Rows& rows, const pb::JobSpec& job);

}  // namespace nightjar
