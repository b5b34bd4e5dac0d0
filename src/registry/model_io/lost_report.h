// What readers use while a web server has lost a folder's report.json in a MOVE.
#pragma once

#include "registry/model_io/manifest.h"

namespace nightjar {

// The folder's ModelFolder::CurrentBeforeLostMove, or its current version if report.json is back.
absl::StatusOr<std::optional<Manifest>> ReadCopyOfLostReport(const std::string& url);

}  // namespace nightjar
