#pragma once

#include <chrono>
#include <string>

namespace nightjar {

// Keeps warnings out of results on the standard output.
void LogToStderr();

// Call once, early: sends the log to stderr, raises the open-file limit, ignores SIGPIPE, and keeps
// freed buffers in the heap so that frames do not fault their pages in again.
void TuneProcess();

// How far a worker stands back where servers, for which every worker waits, need its cores.
constexpr int kCrowdedWorkerNiceness = 5;

// Gives up once none has ended for that long: a user's worker may have left a daemon behind.
// SIGCHLD must be blocked.
void AwaitChildren(std::chrono::seconds patience);

// Hex digits from the system's secure generator, for secrets and ids.
std::string RandomHex(size_t bytes);

}  // namespace nightjar
