// Scoring input files with a loaded model, on several threads.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "model/metrics.h"
#include "model/model.h"

namespace nightjar {

// `paths` are files, folders or URLs in the model's own input format. The first damaged records
// are logged.
absl::StatusOr<Metrics> EvaluateFiles(const Model& model, const std::vector<std::string>& paths);

// Gives `write` one line for each record, in input order: "nan" for a damaged one, so that the
// lines stay paired with the input's.
absl::Status PredictFiles(const Model& model, const std::vector<std::string>& paths,
                          const std::function<absl::Status(std::string_view)>& write);

}  // namespace nightjar
