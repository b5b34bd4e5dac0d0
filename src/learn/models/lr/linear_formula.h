// The formula of --model lr: the bias, plus each feature's weight times its value. Part of the
// model format. Other models add terms to it.
#pragma once

#include "learn/calibration/day_levels.h"
#include "learn/models/covariance_finder.h"
#include "learn/models/formula.h"
#include "learn/models/value_scales.h"
#include "registry/model_io/features.h"

namespace nightjar {

class LinearFormula : public Formula {
 public:
  LinearFormula(const pb::JobSpec& job, std::span<const ServedMatrix> matrices);

  void Score(const Rows& rows, std::span<float> scores) final;
  absl::StatusOr<Effects> Explain(const Rows& rows, size_t row) final;
  bool HasWeight(size_t column, Feature feature, bool is_item) const final;

 protected:
  // The rows from `begin` to `end`.
  struct Chunk {
    const Rows& rows;
    const Rows& entries;  // Their sparse part, scaled.
    size_t begin;
    size_t end;

    size_t EntriesBefore(size_t row) const {
      return row == 0 || entries.row_ends.empty() ? 0 : entries.row_ends[row - 1];
    }
  };

  // `scores` are those of all rows.
  virtual void AddTerms(const Chunk& /*chunk*/, std::span<float> /*scores*/) {}
  // For a chunk of one row. Its scaled entry i came from the entry `owners[i]` of `effects`.
  virtual void ExplainTerms(const Chunk& /*chunk*/, std::span<const size_t> /*owners*/,
                            Effects& /*effects*/) {}

  // Scratch space.
  std::vector<Key> keys_;
  std::vector<const float*> found_;  // The row of each key.

 private:
  struct Column {
    uint32_t index;  // In Rows::columns.
    const ServedMatrix* matrix;
    ColumnAverage average;
    const pb::ColumnAverage* levels;
  };

  const ServedMatrix& MatrixOfEntry(Feature feature) const;
  void AddColumns(const Chunk& chunk, std::span<float> scores);
  void AddEntries(const Chunk& chunk, std::span<float> scores);

  std::span<const ServedMatrix> linear_;
  EntryMatrices entry_matrices_;
  float bias_;
  std::vector<Column> columns_;  // In the order in which training adds them up.
  ValueScaler scaler_;
  CovarianceFinder covariances_;
  const pb::ColumnAverages& averages_;
  const std::optional<EdgeColumns> edge_;
};

}  // namespace nightjar
