// Compare-and-swap for one small file, without locks: a writer may pause for ever at any point.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/status.h"

namespace nightjar {

// Given the file's contents, if it exists, says whether to replace it.
using SwapDecision = std::function<absl::StatusOr<bool>(const std::optional<std::string>&)>;

// Replaces the file only if it is still as `decide` last saw it, asking again after a lost race.
// S3 must honour If-Match and If-None-Match; a web server must take MOVE and list its folders.
absl::Status SwapFile(const std::string& url, std::string_view contents,
                      const SwapDecision& decide);

// Removes a draft that SwapFile has left. On a path, that is a folder.
absl::Status RemoveDraft(const std::string& url);

}  // namespace nightjar
