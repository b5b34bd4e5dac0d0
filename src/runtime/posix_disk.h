#pragma once

#include <filesystem>
#include <memory>

#include "protocol/ports.h"

namespace nightjar {

// Creates the folder if need be. After a failed write or sync, a file refuses every later one.
absl::StatusOr<std::unique_ptr<Disk>> OpenPosixDisk(const std::filesystem::path& folder);

}  // namespace nightjar
