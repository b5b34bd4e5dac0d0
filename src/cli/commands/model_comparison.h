// `eval` of several models on the same rows.
#pragma once

#include "serving/predict/score_files.h"

namespace nightjar {

// A table or JSON: each model's scores, and how far its loss lies from the first's. One model is in
// memory at a time.
absl::StatusOr<std::string> CompareModels(const std::string& first,
                                          const std::vector<std::string>& others, ScoredFiles files,
                                          bool json);

}  // namespace nightjar
