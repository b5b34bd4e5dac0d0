// What a model makes of the rows of some files. These read few rows, and keep only their weights.
#pragma once

#include "serving/predict/explanation.h"
#include "serving/predict/ordered_scan.h"

namespace nightjar {

struct ExplainedRecord {
  ScoreType type;
  float prediction;
  Explanation explanation;
};

// `record` counts from 1, as the lines that PredictFiles writes.
absl::StatusOr<ExplainedRecord> ExplainRecord(const std::string& url, const ScoredFiles& files,
                                              uint64_t record);

struct ColumnShare {
  std::string column;  // Or a cross, or a LIBSVM index.
  double spread;       // The standard deviation of its effect on a row's score.
  double share;        // Of the sum of all spreads.
};

struct ColumnShares {
  ScoreType type;
  uint64_t rows = 0;                 // Sampled.
  std::vector<ColumnShare> columns;  // The largest first.
};

absl::StatusOr<ColumnShares> ShareEffects(const std::string& url, const ScoredFiles& files);

}  // namespace nightjar
