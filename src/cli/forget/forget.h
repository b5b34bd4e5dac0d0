// Removes some values of a column from every version in a model's folder, so that they score as
// unseen. docs/reference/forgetting.md says what stays.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace nightjar {

struct Forgetting {
  std::map<uint32_t, uint64_t> removed_rows;  // By version.
  bool has_hashed_keys = false;               // These two are as in ForgottenValues.
  bool has_shared_keys = false;
};

// After an error, some versions may still hold the values, and the same call finishes the work.
absl::StatusOr<Forgetting> Forget(const std::string& folder, const std::string& column,
                                  const std::vector<std::string>& values);

}  // namespace nightjar
