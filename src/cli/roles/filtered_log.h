// Copies what a user's program prints to its log, without the job's secrets.
#pragma once

#include <memory>
#include <thread>

#include "cli/roles/spawn.h"

namespace nightjar {

// A thread does the copying, so that a slow disk holds up the program and not its agent.
class FilteredLog {
 public:
  // Makes `spec` print through the filter, to the log that it would have printed to.
  static absl::StatusOr<std::unique_ptr<FilteredLog>> Attach(SpawnSpec& spec);
  // Returns once the file has all that was printed, even if the program has left a daemon with the
  // pipe.
  ~FilteredLog();

 private:
  FilteredLog() = default;
  void Copy();
  void Append(std::string_view output);

  Descriptor file_;
  Descriptor input_;
  Descriptor output_;
  Descriptor stop_;  // An eventfd.
  std::thread copier_;
};

}  // namespace nightjar
