// A model's matrices as Parquet files. See journal/export-and-import.md.
#pragma once

#include <string>

#include "base/status.h"

namespace nightjar {

// Writes a file for each matrix into `folder`, and last the model's report. All are of one version.
// Memory does not grow with the model.
absl::Status ExportTables(const std::string& model, const std::string& folder);

}  // namespace nightjar
