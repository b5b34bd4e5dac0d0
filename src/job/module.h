// What follows from the description of a PyTorch module.
#pragma once

#include <optional>
#include <string>

#include "job/module.pb.h"
#include "nightjar/types.h"

namespace nightjar {

inline MatrixId MatrixOfTensor(const pb::ModuleSpec& module, int tensor) {
  return static_cast<MatrixId>(module.tables_size() + tensor);
}

// Names the first parameter, table or input by which the weights of `before` do not fit `now`.
std::optional<std::string> ModuleChange(const pb::ModuleSpec& before, const pb::ModuleSpec& now);

}  // namespace nightjar
