// Decides which versions a folder stops keeping when a new one is published.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "registry/model_io/model_folder.h"

namespace nightjar {

// DataLoss if the version's list of inputs is missing or damaged.
absl::Status VerifyInputHistory(const std::string& folder, const Manifest& version);

// One for each publication. It remembers the files that it has read, so a publication that loses a
// race and starts over does not read them again.
class Pruner {
 public:
  // Takes the versions beyond history.keep out of `history`, in which `next` is to be current. A
  // damaged version does not count towards that number, or it could push out a sound one. The
  // versions of the jobs in `held` stay too, and so does a spare for the oldest chain.
  absl::Status DropOldVersions(const ModelFolder& folder, const Manifest& next,
                               std::set<std::string> held, History& history);

 private:
  uint64_t UnreadBytes(const std::string& folder, const Manifest& version) const;
  absl::Status Read(const std::string& folder, const Manifest& version);

  absl::flat_hash_map<std::string, absl::Status> read_;  // By the file's URL.
  uint64_t read_bytes_ = 0;
};

}  // namespace nightjar
