// Scoring input files on several threads. Given the URL of a model that is far larger than the
// data, these read the data twice, and keep only the weights that it needs.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "model_io/metrics.h"
#include "predict/model.h"

namespace nightjar {

struct ScoredFiles {
  std::vector<std::string> paths;  // Files, folders or URLs, in the model's own input format.
  pb::InputSpec reading;           // Its dialect and field names, if any, replace the model's.
};

// The first damaged records are logged.
absl::StatusOr<Metrics> EvaluateFiles(const std::string& url, const ScoredFiles& files);

using LineWriter = std::function<absl::Status(std::string_view)>;

// Gives `write` one line for each record, in input order: "nan" for a damaged one, so that the
// lines stay paired with the input's.
absl::Status PredictFiles(const Model& model, const ScoredFiles& files, const LineWriter& write);
absl::Status PredictFiles(const std::string& url, const ScoredFiles& files,
                          const LineWriter& write);

}  // namespace nightjar
