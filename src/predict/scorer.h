// Scores encoded rows against a loaded model. Every interface predicts through this.
#pragma once

#include <optional>

#include "model_io/metrics.h"
#include "models/fm/fields.h"
#include "models/value_scales.h"
#include "predict/model.h"

namespace nightjar {

// A row's score, divided among its features. Two that interact get half of that term each.
struct Effects {
  float bias = 0;
  std::vector<float> columns;
  std::vector<float> entries;  // Of the row's sparse part.
};

// For one thread at a time. It keeps its memory from call to call.
class Scorer {
 public:
  // `model` must pass CheckPredicts, and outlive the scorer.
  explicit Scorer(const Model& model);

  const Model& model() const { return model_; }
  ScoreType type() const { return type_; }
  // One for each row, valid until the next call. Both refuse rows that do not have the model's
  // columns.
  absl::StatusOr<std::span<const float>> Score(const Rows& rows);
  absl::StatusOr<std::span<const float>> Predict(const Rows& rows);

  // `rows` must be well formed.
  Effects Explain(const Rows& rows, size_t row);

 private:
  // Rows from `begin` to `end`, few enough that their weights stay in cache.
  struct Chunk {
    const Rows& rows;
    const Rows& entries;  // Their sparse part, scaled.
    size_t begin;
    size_t end;

    size_t EntriesBefore(size_t row) const {
      return row == 0 || entries.row_ends.empty() ? 0 : entries.row_ends[row - 1];
    }
  };
  struct Column {
    uint32_t index;  // In Rows::columns.
    const ServedMatrix* matrix;
  };
  // What a factorization machine adds to the linear weights.
  struct Machine {
    explicit Machine(const Model& model);

    const ServedMatrix& factors;
    size_t columns;  // Those that have factors, which crosses do not.
    Fields fields;
    RowInteractions sums;
    std::vector<float> pair_weights;
  };

  const ServedMatrix& MatrixOfEntry(Feature feature) const;
  void RequestColumns(const Chunk& chunk);
  void AddColumns(const Chunk& chunk);
  void AddEntries(const Chunk& chunk);
  void FindFactors(const Chunk& chunk);
  void AddInteractions(const Chunk& chunk);
  void Rate(const Chunk& chunk);
  void ForEachFactored(const Chunk& chunk, size_t row, auto visit) const;
  void ExplainInteractions(const Chunk& chunk, std::span<const size_t> owners, Effects& effects);

  const Model& model_;
  ScoreType type_;
  float bias_;
  int linear_matrices_;
  std::vector<Column> columns_;  // In the order in which training adds them up.
  ValueScaler scaler_;
  std::optional<Machine> machine_;
  std::vector<Key> keys_;
  std::vector<const float*> found_;  // The row of each key.
  std::vector<float> scores_;
};

// Whether these rows, which may come from a user's own code, have the columns of `job`.
bool IsWellFormed(const Rows& rows, const pb::JobSpec& job);

}  // namespace nightjar
