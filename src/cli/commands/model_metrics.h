// Metrics that outlive a job. They come from the model's folder, which is the one record of a night
// that does not depend on any process or store.
#pragma once

#include <CLI/CLI.hpp>

#include "base/status.h"

namespace nightjar {

void AddMetricsCommand(CLI::App& app);

// Replaces `file` with the model's metrics, and those of a `train` command that ended in `result`.
// Without `reads_model`, the model counts as out of reach.
absl::Status WriteRunMetrics(const std::string& file, const std::string& model,
                             const absl::Status& result, bool reads_model);

}  // namespace nightjar
