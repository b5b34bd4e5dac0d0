// Starting processes that cannot outlive their parent.
#pragma once

#include <sys/types.h>

#include <initializer_list>
#include <string>
#include <vector>

#include "io/os/files.h"

namespace nightjar {

struct SpawnSpec {
  std::string program;                 // A path; PATH is not searched.
  std::vector<std::string> arguments;  // From argv[0].
  std::filesystem::path log;     // Receives its output and errors. Empty: it shares our errors.
  int output = -1;               // Receives them in place of `log`.
  int channel = -1;              // Becomes its agent channel.
  int held = -1;                 // Stays open in it.
  bool huge_pages = false;       // For its heap, which then costs far fewer faults and TLB misses.
  std::filesystem::path folder;  // Its working folder. Empty: ours.
  std::vector<std::string> variables;  // Each NAME=VALUE, in place of any that we have.
};

// Runs this program's `command`, even if its file has since been replaced.
SpawnSpec OwnCommand(std::vector<std::string> command);

// Searches PATH as a shell would. A name with a slash is relative to `folder`.
absl::StatusOr<std::string> FindProgram(const std::string& name,
                                        const std::filesystem::path& folder = {});

// What the output and errors of that program go to.
absl::StatusOr<Descriptor> OpenOutput(const SpawnSpec& spec);

// The child leads a new process group, and is killed when the calling thread ends.
absl::StatusOr<pid_t> Spawn(const SpawnSpec& spec);

// Blocks `signals` and returns a descriptor from which to read them. Call before any thread starts.
Descriptor CatchSignals(std::initializer_list<int> signals);
// The next caught signal, or 0.
int NextSignal(const Descriptor& signals);

// Such as "signal 9" or "exit code 1", from waitpid's status.
std::string DescribeExit(int wait_status);
// Whether the process ended by its own fault, rather than by success or from outside.
bool Crashed(int wait_status);

}  // namespace nightjar
