// All of a deep model's formula but the lookup of its rows, as an ONNX file.
#pragma once

#include <string>

#include "base/status.h"

namespace nightjar {

// Refuses any other kind of model. It does not read the embeddings.
absl::Status ExportNetwork(const std::string& model, const std::string& url);

}  // namespace nightjar
