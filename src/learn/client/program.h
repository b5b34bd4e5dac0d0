// The code that a worker runs. The master admits only one version of it to a job.
#pragma once

#include <map>
#include <string>

#include "nightjar/client.h"

namespace nightjar {

// A digest of each file, by a name that is the same on every machine.
using ProgramDigests = std::map<std::string, uint64_t>;

// This process's executable, and the shared libraries that it has loaded from outside /lib and
// /usr/lib, apart from Nightjar's. Throws Error if one cannot be read.
ProgramDigests CompiledProgram();

// Task::Join, for a worker whose program is not CompiledProgram. A built-in trainer gives none, so
// that a later release can resume its job.
Task JoinWithProgram(ProgramDigests program, std::function<void()> while_waiting = nullptr);

}  // namespace nightjar
