// The programs in libexec/nightjar, which keep libraries that clash with ours out of our processes.
#pragma once

#include <sys/types.h>

#include <string>

namespace nightjar {

// Looks under each folder above the program or library that holds this code, which covers a build
// folder, a prefix and a Python environment. Another user's file, as in /tmp, does not count.
// Empty if this build lacks it.
std::string FindCompanion(const std::string& name);

// Starts a program with `fd` as its descriptor `as_fd`, and /dev/null as its other standard ones.
// Returns its process id, or 0 if it cannot be started.
pid_t StartCompanion(std::string program, int fd, int as_fd);

}  // namespace nightjar
