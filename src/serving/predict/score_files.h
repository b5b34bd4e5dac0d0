// Scoring input files on several threads.
#pragma once

#include <functional>
#include <string>

#include "serving/predict/evaluation.h"
#include "serving/predict/ordered_scan.h"

namespace nightjar {

// Scores labelled files. The result has each record if `breakdown` asks for anything, or with
// `keeps_records`.
absl::StatusOr<ScoredData> EvaluateFiles(const Model& model, const ScoredFiles& files,
                                         const Breakdown& breakdown);
absl::StatusOr<ScoredData> EvaluateFiles(const std::string& url, const ScoredFiles& files,
                                         const Breakdown& breakdown, bool keeps_records = false);

using LineWriter = std::function<absl::Status(std::string_view)>;

// Gives `write` one line for each record, in input order: the values of the columns in `with`, and
// then the outputs, with tabs between them. A damaged record gets empty values and "nan", so that
// the lines stay paired with the input's.
absl::Status PredictFiles(const Model& model, const ScoredFiles& files, const LineWriter& write);
absl::Status PredictFiles(const std::string& url, const ScoredFiles& files, const Names& with,
                          const LineWriter& write);

}  // namespace nightjar
