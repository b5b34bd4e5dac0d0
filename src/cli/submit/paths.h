// The paths that a user gives, as the system understands them.
#pragma once

#include <filesystem>
#include <optional>

#include "cli/submit/options.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

// An absolute path without `.`, `..` or a final slash. Links stay, so that other machines can
// follow their own, unless a `..` leads out of one. A URL is left as it is.
std::string ResolvePath(const std::filesystem::path& base, const std::string& path);

// Whether both lead to one folder, as this machine sees them now.
bool IsSameFolder(const std::string& a, const std::string& b);

// Refuses a job that would read Nightjar's own files as input, or write among the user's.
absl::Status CheckFoldersAreApart(const JobOptions& job, const std::optional<StateFolder>& state,
                                  const std::string& secret_file);

}  // namespace nightjar
