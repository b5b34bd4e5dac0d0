// `eval` of one or more models on the same rows.
#pragma once

#include "serving/predict/score_files.h"

namespace nightjar {

struct ModelComparison {
  Names models;
  Breakdown breakdown;
  std::vector<RecordSlice> slices;
  std::vector<Evaluation> evaluations;  // For each model.
};

// Each model's scores, and how far its losses lie from the first's. The first model decides which
// columns are numbers, and which rows are in a slice. One model is in memory at a time.
absl::StatusOr<ModelComparison> CompareModels(const Names& models, const ScoredFiles& files,
                                              const Breakdown& breakdown);

}  // namespace nightjar
