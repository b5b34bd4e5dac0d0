// Scoring input files on several threads.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "serving/predict/grouped_sums.h"
#include "serving/predict/ordered_scan.h"

namespace nightjar {

// A record of the input. A damaged one weighs nothing.
struct ScoredRecord {
  float weight = 0;
  float label = 0;
  float score = 0;
};

struct Evaluation {
  ScoreType type;
  Metrics all;
  std::vector<GroupMetrics> groups;
  std::vector<ScoredRecord> records;  // In input order, if ScoredFiles asks for them.
};

// Unless `by` is empty, also gives the metrics for each value of that column of the files.
absl::StatusOr<Evaluation> EvaluateFiles(const std::string& url, const ScoredFiles& files,
                                         const std::string& by);

using LineWriter = std::function<absl::Status(std::string_view)>;

// Gives `write` one line for each record, in input order, with tabs between the outputs. A damaged
// record gets "nan", so that the lines stay paired with the input's.
absl::Status PredictFiles(const Model& model, const ScoredFiles& files, const LineWriter& write);
absl::Status PredictFiles(const std::string& url, const ScoredFiles& files,
                          const LineWriter& write);

}  // namespace nightjar
