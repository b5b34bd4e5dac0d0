// A model's held-out scores: on all rows, on slices of them, and within groups.
#pragma once

#include "serving/predict/slices.h"

namespace nightjar {

struct Breakdown {
  Names by;           // The columns of the slices.
  std::string group;  // Unless it is empty, the column whose groups each have an AUC.

  Names Columns() const;  // `by`, and then `group`.
};

// Refuses groups for a model that has no AUC.
absl::Status CheckBreakdown(const Breakdown& breakdown, const pb::InputSpec& input, ScoreType type);

// What only the records can tell of one output.
struct RecordScores {
  // The plain mean of the AUCs of those groups that have both labels, and how many they are.
  std::optional<double> group_auc;
  uint64_t ranked_groups = 0;
  // Of the loss from another model's, on the rows that both can read.
  struct Difference {
    double loss = 0;
    double standard_error = 0;
  };
  std::optional<Difference> difference;
};

struct SliceScores {
  Metrics metrics;
  std::vector<RecordScores> outputs;
};

struct Evaluation {
  SliceScores all;
  std::vector<SliceScores> slices;  // One for each RecordSlice.
};

// `groups` is ScoredRecords::groups. It and `slices` may be from another model on the same files.
Evaluation Evaluate(const ScoredData& data, std::span<const RecordSlice> slices,
                    std::span<const uint64_t> groups);

// One line of JSON, with the members of the report's `eval`. Its slices are under "groups".
std::string EvaluationJson(const Evaluation& evaluation, const Breakdown& breakdown,
                           std::span<const RecordSlice> slices);

}  // namespace nightjar
